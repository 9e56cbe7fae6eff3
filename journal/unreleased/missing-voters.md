*This is about commit `b38d524f`, which [was never released](README.md).*

# Recovering without some voters

## The problem

A recovery needed every voter's host, and whole logs on most. With 3% of 1,600 satellites dead, some crew has just lost a member at any time, and one restart then left its session waiting for a person.
Two lost members took a save, a forced close and a restore, and every client needed a new token.

Stations know how far each session was shown. [An earlier attempt](../modelling-stations.md) to let one log do on their word was refuted by the model.

## The rule that holds

[protocol.md](../../docs/protocol.md) has it. The model shows this: **such a recovery loses nothing, whatever disks and stations have forgotten before it. A loss takes a station that forgets afterwards.**

| Without | Counterexample | Flaw |
|---|---|---|
| Unbroken records | A power cut takes the last mark | `TrustTheMarkAlone` |
| The station's random number | A note from before its restart arrives after it | `TrustLateNotes`, `RefillByAnyNote` |
| The lease | A deposed source repeats the number, with an old commit | `RefillWithoutLease` |
| Every station | The other one noted the last input, and forgot | `TrustOneUnbrokenStation` |
| The list of stations in that note | The one that noted the last input is revoked | `IgnoreRevocations` |
| The grant before the re-forming | The doubtful log is copied to three disks, the crew stops, and an ordinary recovery trusts them | `CopyBeforeAsking` |

The last row also made the change small. The confirmation is as it was, and no disk has to remember that its log is in doubt.

One more rule came from reasoning, since the model's leases end at an election. A new source could have a commit noted while the old one still had its lease, and the station could restart and hear the old one. So no note is sent until earlier leases are over. Nothing could be shown before then anyway.

## What does not hold

A station grants, is put back, and then hears the old generation. That is a note still on its way, or a crew that is running. For the second, the log must be a former member's, and no station may have heard from the real crew since it moved.

| The recovery began | A fork needs, beside that station |
|---|---|
| With every voter answering | Two bad disks, as it always did |
| With one silent | One old disk. **This is new:** a silent voter now counts like a bad disk |
| With most silent | Nothing, if they are only cut off |

So the third needs an operator. So does one silent voter beside an empty disk, since empty disks are far more common than old ones.

## A plane's power cut, and a restart of every host

`benches/constellation/run.py --hosts 256 --sessions 40 --threads 8 --seed 72003 create plane_cut restarts`: one run of a debug build on 12 cores, with 3% of the hosts dead. Hosts are killed, so no write is dropped. No command was needed, and no count was wrong.

| Step | Result |
|---|---|
| The busiest plane is dark for 10 s, and one of its hosts stays dead | It struck 13 crews, 7 of them in two hosts or more, and all 7 held the dead one. Every session was served 5.06 s after the return |
| Every host restarts with no drain, one of each plane at a time, in 16 s | Each session's longest wait was 1.95 s at the median and 9.85 s at worst |

One run with 1,600 hosts and 600 sessions, at `1689bd01` on a disturbed machine, needed no command either, and no count was wrong. Every session was served 18.4 s after the plane's return, against 5 s, which is not explained. The restarts took 49 s, and the longest wait was 7.3 s.

## Dead hosts as successors

Nothing had to change. These are dry runs of `1e88d525`, with 12 sessions at 6 sites under the whole shell for 8 minutes, on seed 72001.

| Dead hosts | Late successors | Refusals | Worst latency | Hosts passed over | Bases |
|---|---|---|---|---|---|
| None | 0 | 0 | 19 ms | 0 | 74 |
| 3% | 0 | 0 | 22 ms | 35 | 76 |
| 10% | 0 | 0 | 31 ms | 169 | 82 |

A dead host is tried again about every 4 s while it is the best choice.

## Options that were not built

| Option | Why not |
|---|---|
| Two whole logs and any mark | A power cut of everything, with one old disk and one host that is slow to start, would lose the stations' last 20 ms. Promise 17 covers exactly that cut |
| No command even if most are silent, with a lease from the ground | After a long silence of both stations, a source would need both again. One dead station would then stop sessions |
| A crew of one voter, which grows | Membership only swaps, and a lease needs an answer. Other hosts that take the absent voters' places look like emptied disks, which were handled already |
| Recording it as an accepted loss | Voters that return would delete their entries, and clients could no longer object. The crew lists such recoveries apart, so those entries are saved |

## Wrong guesses

- **That voters which return would hold nothing more.** Two that were cut off elect a source, and commit its first entry. That stopped the new crew as if it had lost something.
- **That without a move, nothing at all could go wrong.** The model found the late note.

## Left alone

- A learner's log is not considered, though it may be the only one that reaches the marks.
- One log with an unreadable entry is not used, even if its base is beyond that.
- A power cut that takes a station as well still waits for a dead voter, until that is revoked.
- A closed session that waits only to deliver outputs still needs every voter.
