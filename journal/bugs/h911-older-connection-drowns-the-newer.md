Fixed. **H911: At a station, a newer connection with the same token can be shut out by the older one (hang).**

- **Promise:** Q49 (the newer takes over), Q46, Q15, Q20.
- **Trigger:** both connections are on one of the station's threads, and the newer has the lower place in its slab. That holds whenever a headset that connected earlier has left. The newer's first hello must also go unanswered: the older is sending inputs, or a packet is lost, or the source is changing.
- **Harm:** with no fault, the newer is refused as `unreachable` and does not take over while the older lives (watched for 10 s). Its complaints moved the session 29 times in those 10 s. After a radio fade, a headset with one address (the headset page, any client of bf8c219) has no service until the station drops the dead connection: 9.7 s, against about 1 s in the control.
- **Cause:** `crates/client/src/transport.rs:287-289` (`TimeForHello`) makes all of a thread's clients say hello in one tick, in slab order (`crates/terminal/src/event_loop.rs:97,125`). A host keeps one hello for each token (`crates/protocol/src/member/mod.rs:264`) and answers where it was last spoken (`crates/net/src/endpoint/shared_clients.rs:77`). So the older's hello replaces the newer's, every time, before the source looks. The cause is by reading; the controls differ only in slab order.
- **Runs:** 4 of 4 for each case, and both controls passed 4 of 4. Without any arrangement it also hit 1 of 60 plain fades at 3% packet loss (10.07 s, term 30). At a plain terminal the worst of 60 such fades took 1.3 s.
- **Fix to try:** send no `TimeForHello` to a client that has no source yet, and do not send two slots of one grant in one tick. Better: keep hellos by holder, and answer in the slot that asked.
- One more run from a clean checkout gave the same results, for every case and control.

Found by the tester of clients and connectors.

## Test
`audit/cases/run older_connection_drowns_the_newer`. Line numbers above are those of `193c9407`.

## Fix
Both forms of the case have passed since the clients' hellos were changed for [H425](h425-twins-in-step.md). That this change is the one that mended them is inferred, and was not tried alone. No cost is known.

## Its second cause
`with_no_fault` failed once in CI after [the judge of moves](../one-judge-of-moves.md) came in, with 25 moves in 10 s. The fix above had only made the bug rare, and needless moves had hidden the rest.
A host answers where a token last spoke. If the newer connection has the lower place, each of its hellos is followed in the same tick by the older one's inputs, which then gets the answer.
In each tick a station now sends for the connections that have no source yet after all others. So they are always in the order of the control. The case is unchanged.
