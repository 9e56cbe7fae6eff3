# One account of memory

## The problem

Three places decided whether something fitted in a host's memory, and each added up something different.

| Place | States | Assets | Ledgers |
|---|---|---|---|
| Admission, and the room for jobs | Yes | No | No |
| Making room for a starved session | Yes | No | No |
| Loading and growing a copy | Yes | Those in memory | No |

So hosts with a limit of 256 MiB took 1,350 ([H2701](bugs/h2701-ledgers-pass-the-memory-limit.md)), and admitted sessions that could never load ([T2700](bugs/t2700-assets-take-anothers-room.md)).

## The decision

`MemoryAccount` in `protocol/src/memory.rs` is now the only arithmetic. The three places differ only in which sessions they put in it, and in whether the memory is for something committed or something new.
Only the chosen options were built. The others were ruled out by reading, so they have no numbers.

**What stops a ledger.**

| Option | Verdict |
|---|---|
| Remove the client that is furthest behind | It loses outputs that the documents say are kept up to 32 MiB, and does nothing for effects |
| Fail the turn, as for a state that cannot grow | Inputs would fail because a headset is away |
| Give each session a fixed part of the room | With 24 sessions, one that alone needs more would stop on a host that is nearly empty |
| Stop every session when the room is full | One hoarder stops the healthy ones |
| **Let each ledger grow to twice the room that is still free** | Chosen. Switches share their buffers so. One session gets two thirds, many get equal parts, and some is always left. It needs one sum for the host, and nothing for each session |

A held session must still be able to shrink, and that took most of the thought.

- Confirmations need no turn. They are logged at once during a hold, and not after the usual 200 ms.
- An effect is freed only by the turn that takes its answer. So answers run, unless outputs are the larger part. Otherwise an app that polls its service and broadcasts each answer would never be stopped.
- Outputs can be kept for a client that has yet to join, and joining takes a turn. So a join always runs.
- Calls behind an unknown one wait until the app gives that up, which may take an input. A worker's chain and the hashes of inputs go only with further turns too. All three are charged, and none causes a hold.
- A close is never held.

**Followers** cannot refuse what is committed. One that cannot afford a ledger drops its copy, as it does for a state. Telling the source each follower's room would let the smallest host stop the session, and needs a new message.
The first design charged a committed ledger on top of the room for a cut. A session that fills half of its host and makes one call of 8 MiB could then never have been replayed past that call. A committed ledger may therefore use that room, as an upgrade's loan does.

**Assets** were to go in `Needs`, with their size and identity. But apps share single files, so that is a list, in every directive, and only from version 7. A host has read the bundle before it is asked to reserve, and `Needs` already names the app. So each host looks the assets up itself, and no message changes.

**The live thread** is judged by the time that it spends in long rounds. Its share of a core is near 100% long before anything waits. A fixed share for each replica would be wrong on any other processor.

## Results

These are single runs of the cases, on a busy machine. The figures before are from the bugs' reports. The changes were not measured one at a time.

| Case | Before | After |
|---|---|---|
| Headsets away, with a limit of 256 MiB | 1,350 MiB | 187 |
| The service down | 700 MiB | 188 |
| Neither | | 63 |
| Idle sessions on hosts of one core | None declined of 2,000, at 400 ms | Declined between 400 and 600. At 400 the latency was 14 ms |
| A session that was declined after a burst | Not back in 60 s | Back in 15 s |

## Noticed and left alone

- A source that is held does not look for a host with more room. Between equal hosts such a move would only repeat.
- Inputs that wait for their turns are not charged. They are at most 2 MiB for each client.
- One turn may make calls of 12 MiB, and is judged only afterwards. Many sessions that do so in one instant can pass the limit.
- The process's own code and buffers are not charged, so a limit of under about 100 MiB bounds only the sessions.
- Apps' logs are in one ring of 4,096 lines of at most 1 KiB, so they needed no charge.
- A session whose timers are held, and that has no input waiting, is shown as `serving`. The host's log and `statite_troubles_total` tell of it.
