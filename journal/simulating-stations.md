# Simulating stations

## One imitation of a host

The simulator, the dry run and the stories each had their own log, their own thread for a live copy, and were each about to get a station. `crates/simhost` now has one of each, and the event queue.
The change was checked by hashing the traces of 900 seeds, which stayed the same. The dry run and the stories gained the simulator's checks of the store's contract.

Each of the three still has its own `match` on `Action`. One dispatcher behind a trait was sketched and not built: nearly every arm is a choice of timing, and the three choose differently on purpose.
The simulator draws delays, the dry run computes them from links, and a story stalls things by flags. The trait would have had a method for each arm. The price is that a new kind of action needs three arms. Transfers of bases are not shared for the same reason.

## What counts as a loss

The obvious rule is to excuse any loss once a station has forgotten something and two disks are bad. But a plain power cut makes stations forget 20 ms, and that would excuse going back by minutes.
So the oracle keeps what each station still remembers, and no recovery may go behind that. With "nothing is shown before it is noted", that bounds a loss by what was forgotten.

| Excuse | Now |
|---|---|
| A recovery may wait for ever for a client that has left | Gone |
| A former crew's old disks may cost data | Only if a station's disk is old or empty too |
| So may lost tombstones of a closed session | The same |
| The session may go back behind its service | New. Only if the stations forgot that part, and the confirming source never heard the service. 5 of the first 3,000 seeds did that, each with both stations put back |
| A host may delete the last copy of an acknowledged input | New, and [gone again](bugs/r220-longer-log-deleted-after-an-unseen-rollback.md) |

The two new ones are the price of waiting only 2 s for objections. Before, a silent service or host held the recovery up for ever.

## What it found

- **The 2 s for objections started again at each handover.** A recovered crew nearly always hands over at once, so about 20 of 250 power cuts missed the 5 s, and a session that moved often never reopened. They now count from when the host joined the crew.
- **Replay is not bounded.** A host of a fifth of the speed, at 25 ms a turn, needed over 5 s for a log of 218 entries. Bases are saved by the log's bytes, not by what replaying it costs, so an app with dear turns and small inputs reopens late.
  That is [R130](bugs/r130-long-replay-delays-reopening.md). The check's plans have no hosts that are too slow and no steady loss on laser links.
- With 40 ms hops, a re-formed crew once failed its first election, and tried again only 2.6 s later. That was not traced further.

## 100,200 fresh seeds

`statite sim`, from seed 71000000 at `8cdd5015`. A seed takes about 0.12 s of a core. 23 failed.

| Seeds | Check | Cause |
|---|---|---|
| 71065385, 71075684 | One emitter: a later recovery drew a lower generation | Every host's disk and both stations went back to before the first grant, with the clients cut off. That is [R222](bugs/r222-term-falls-after-everyone-forgets.md) |
| 71050729 | Reopening within 5 s | The only host in range was advised to relay the log to itself. A learner's stall is excused while its relay lacks the entries too, so it got none. Paths that form a circle are now dropped |
| 71005148, 71009887, 71010023, 71023647, 71028603, 71045365, 71054451, 71062110, 71088175, 71089370, 71095603 | No refusal after one fault | The client was itself away or frozen for 1.66 to 1.77 s, and its refusal fell due just after its return |
| 71022636, 71036569 | The same | The same, after a wait for a suspension to be lifted and for a place in a full session. The stations' faults in those runs played no part |
| 71042337 | The same | Hops of 80 ms. A fence waited 0.5 s for a slow disk, and two winners in turn were deposed by a candidate that had stood before it could hear of them |
| 71052024 | The same | Hops of 80 ms. An election took 1 s, its winner was out of range, and a fence followed |
| 71074944, 71089333 | Served or refused within 2 s | A voter died within 0.1 s of a planned swap, and left before its silence could be noticed. So a client with a backlog of over 2 s was not refused |
| 71036240 | The same | The source dated a loss from a disk's stall 0.26 s before it, so an input from just before the loss counted as new |
| 71026362, 71063773 | The same | The client had been told that it was congested, and was not refused. Not traced further |

In the thirteen where a refusal fell due just after its cause had ended, the client had had no time to learn that. Promise 10 demands the same refusal if the cause goes on. So the check now allows 250 ms for a hello and a first input, if the client has by then been unserved for its 1.8 s.

Those that miss a limit on service belong to [T5](bugs/t5-failing-seeds.md), whose rate was one in 5,000 before stations too. 4,000 harsh seeds, run shortly before that commit, all passed.

## The dry run

Stations changed only the instants at which hosts poll, and a test of overload then failed. Over 24 seeds it failed in 4 with stations and in 4 without, so its own seed had been lucky.
The first guess was placement. The cause was the dry run's processor: a job kept the core to its end, so two replays of 1.4 s starved a source beside them. A real run gives each copy 1 ms in turn, and now the dry run does.
Overload is then contained in 23 of those 24 seeds. In 3, a large session is still refused or waits over 0.5 s, which the test forbids. Those were not traced.

Draw 100, at a load of 0.9, is as touchy. It refuses nobody at `bf8c219`, and several sessions at `29a78faf`, with the dry run's stations or without. The two runs part at 98 s.
Six other seeds of the same scenario refused nobody, at `bf8c219` or with stations. In the bad run a source gives up its last near voter 13 s before its fence, and its commits then depend on a full link. That is [T6](bugs/t6-refused-for-good.md).

Later commits shuffled draw 100 back to passing, which is luck and no fix. Three ways of sending fewer second copies of the log were tried, each by itself, on 24 seeds of that scenario with its links 4% thinner.

| Change to `source/log_paths.rs` | Seeds with refusals |
|---|---|
| None | 1 |
| Wait 400 ms in place of 45 while the relaying voter is still heard | 1 |
| Send the second copy for 200 ms in place of 2 s, if the relay lacks the entries too | 1 |
| Add twice the relay's last log lag to the 45 ms | 0 |

One seed is no evidence, and the last change would slow the reaction to a lost relay, so none was kept. It is the one to try on more seeds.

## Left out

The simulator revokes and adds stations, but a revoked one never runs on, and one is always listed. It has no saves or restores, and records no forced close at a station. Its service never answers with a conflict, a postponement or a cut body. A refusal's "saved through" is checked against the history, but not against the marks.
