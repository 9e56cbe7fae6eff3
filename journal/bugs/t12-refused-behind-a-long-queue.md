Partly fixed. **T12: a client is refused with no fault if its own traffic fills a long queue on a slow link.** Promise 11 forbids that. Nothing is lost, and the refusal ends by itself.
It could happen before, and the fix of [T4](t4-no-answer-behind-a-backlog.md) made it more common. It is fixed for one client on a steady link, unless payloads that take over a quarter of a second alternate with many small ones.

## How it showed
Found by a tester of the fix of T4.

A client offers, or asks for, about 6 s of its link's capacity at once. Each row is one run, but for the first.

| Link | Queue | Refusals before T4's fix | After it |
|---|---|---|---|
| 1 Mbit/s up | 2 s | None in three runs | 1 to 3 in each of four |
| 1 Mbit/s up | 1 s | 2, with 4 handovers | 7, with 4 |
| 4 Mbit/s up | 1 s | None, with 4 handovers | 10, with 8 |
| 4 Mbit/s down | 1 s | 2, with 3 handovers | 6, with 3 |
| 10 Mbit/s down | 1 s | 1 | 2 |
| 10 Mbit/s up | 1 s | None | None |
| 4 Mbit/s, either way | 0.1 s | None | None |

## Cause
Each end kept up to 256 KiB in flight, however slow the link. Below about 6 Mbit/s, that delayed hellos or their answers by over 350 ms.
The client takes that for a fault, and behind its backlog no new input is served in time.

## Fix
A stream's window is now what the link has been seen to carry in its shortest round trip plus 100 ms (`protocol/src/stream/window.rs`). It starts at 12 KiB, and on a fast link is whole after two round trips.
A handover does not start it again: the client keeps its own, and passes the source's on in its hellos.

That alone left two routes, which runs with other links showed:

- A source holds a client's inputs while 4 MiB of its outputs are unconfirmed. The client excused that only if it had left them unconfirmed itself, and now does so too while they keep arriving.
- A hello that a report had overtaken made the source send its whole window again. It now does so only if the hello has no more outputs than the one before.

A third route showed in virtual time. With 5% of packets lost, hellos took 400 to 840 ms on a link that was full one way only. A repeat moved the time from which the link's rate was measured, so the window grew too large.
A small item was also repeated again while its first repeat was still in the queue. The rate is now measured from an item's first sending, and every repeat carries a probe number.

One payload that takes over a quarter of a second, such as 64 KiB at 2 Mbit/s, delays a hello by itself. When two such payloads in a row take equally long for their size, the client now takes that silence for the link's
(`client/large_payloads.rs`). A fault during either makes them differ, and is refused as before. It also complains that much later, so that the session is not moved.

**Still open:**

- A lone large payload with a backlog of small ones behind it, by reading. It has no neighbour to be compared with.
- A link that is full both ways was still refused once or twice in 10 s if the session was moved meanwhile, or if it lost 5% of its packets. Those runs were not repeated. In virtual time its hellos under loss now take 180 to 420 ms, where they took 240 to 750.
- Each client has a window of its own. Four with backlogs on one uplink of 2 Mbit/s were each refused once, and before the fix two or three times.
- A link that suddenly becomes slower is sent one window of the old size.

Not chosen: to count any acknowledgement as an answer, which is T4 again. Nor to have the source advance its echo whenever inputs arrive, since a link that is cut ahead of the queue would then go unanswered for over 2 s.

## Cost
One more byte in `Hello` and in `Emit`, in version 4 of the connections. A client's first burst of over 12 KiB takes up to two more round trips, each way. A long path can
carry less than it did: [T15](t15-window-shrinks-on-a-longer-path.md).

The pause was compared only on an overloaded machine, with debug builds at the reference rate. Over 33 handovers each, its median was 13 ms before and 15 ms after, and its p95 63 ms and 40 ms.

## Tests
In `audit/cases/run T12`, `upwards` and `downwards` were refused without the fix. They decide nothing, since a stall of the machine is a fault. `with_inputs_that_take_half_a_second_each`, its twin for outputs, and `a_backlog_of_payloads_that_take_half_a_second_each_is_refused_only_after_a_fault` have the large payloads.

`a_burst_fills_a_link_without_delaying_hellos_as_a_fault_would` runs in virtual time, and fails with a fixed window. `a_client_takes_both_windows_to_the_next_source` and `a_new_source_sends_as_much_at_once_as_the_last_one_did` have the handover.
The route under loss is `a_lossy_link_gets_no_longer_a_queue`, which failed without its fix. The other routes are `a_source_that_holds_inputs_until_its_outputs_have_crossed_the_link_is_no_outage` and `a_hello_that_a_report_has_overtaken_causes_no_repeats_unless_the_next_agrees`.

The stories in `batches.rs` need 64 KiB of inputs to arrive at once. Their client now sends one large input beforehand, and they expect the same batches.

`tests/stories/slow_links.rs` has a whole crew and a client behind a slow link, in virtual time. `a_backlog_that_fills_either_way_is_no_fault` decides what `upwards` and `downwards` cannot.
`nor_is_a_large_payload_among_small_ones` and `nor_is_one_that_fills_a_narrow_link_both_ways` are expected to fail.

## Attempts that failed
- A large payload was compared with the next 24 KiB of small ones. A backlog that began with the large one was still refused. By reading, a stream takes its first item's time for the path's, and then keeps a queue of 1 s.
- With a least window of 2 KiB, [as tried for T15](t15-window-shrinks-on-a-longer-path.md#a-smaller-least-window), a link of 500 kbit/s that was full both ways was still refused.

## Attacks
Links of 1 to 10 Mbit/s with queues of 1 or 2 s were given 5 s of work in payloads of 1 or 8 kB, upwards, downwards and both ways: seven kinds of run. Without the fix each was refused, and at least four of them also moved the session. With it none was, in two runs of each.
A rise in delay broke the fix, which is T15. A round trip of 150 ms from the start carried 600 kB a second, and 300 kB got through 40 ms of jitter or a tenth of the packets lost, with no refusal.
After the third route's fix, real streams with 3% of loss and 5% of repeats, and then on 4 Mbit/s with a queue of 1 s, were not refused, even across moves.

## Two more routes, both fixed
Both were found in virtual time, by a model that was working on [the present window](../a-backlog-always-drains.md). Its least size is 4 KiB, and that page has the hellos on shared links, some of which are slower than they were.

- **The timer filled a link of 100 kbit/s with repeats,** and no repeated item can be timed to correct it. The stream got 7% of the link, and hellos took 31 s. After two repeats it now sends only a probe, and gets 84%, with hellos of 0.8 s. On a very lossy link a third repeat takes a round trip longer. The test is `repeats_do_not_fill_a_link_that_is_slower_than_their_timer`.
- **A queue fed itself through the notes.** The window covered the time for which outputs were held, and the notes waited in the outputs' own queue. Only the limit of 256 KiB ended that, at 560 ms on 4 Mbit/s. The larger window let it reach 2 s, and `downwards` was refused in three runs of four.
  While round trips are late, only half of that time now counts, and the queue stays under 210 ms. The test is `a_queue_that_delays_notes_does_not_feed_itself`.

## It still shows with large inputs
`with_inputs_that_take_half_a_second_each` was refused in one run of 14 at `0362d81b`, and in two of 17 at `e2901d06`, with no fault. The cause has not been traced. It fails too seldom to be expected to, so it is advisory until that is fixed. Its twin for outputs passed 24 of 24.
