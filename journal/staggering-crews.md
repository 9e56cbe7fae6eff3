# Staggering changes of crew

When 65 sessions left two hosts, the pause was 25 ms at p95. We had put that down to fences in the same instant.
**The fences were apart already. What came together were the changes of crew around them, and those are now staggered.**

## What happens together

Each session's salt spreads its fence over several seconds of the overlap. But the crew is chosen by when hosts rise and set, which is the same for all. These are the hosts' notices in `full-station.toml`, in the sky's time.

| Second | What happens within about one second |
|---|---|
| 44 | 39 bases are cut, sent and loaded |
| 50 | Most sessions swap a voter, and 34 copies are deleted |
| 56 to 70 | 33 fences, two or three a second |
| 82 to 100 | 32 more |
| **92** | **34 bases go to a host that has had no session, in four cells that each compile the app. The swaps and deletions follow at once** |

On 32 quiet cores, the 92nd second was the run's worst in both of two builds, at 117 and 88 ms. The longest pauses, of 77, 59 and 58 ms, were those of the fences that fell in it. In the half pass, all 100 sessions swap a voter in the second in which the next plane rises.

## The design

The sky gives each wanted host a wait, and the source counts it from when that host was first advised: once to invite it, and once to give it a vote. The code is `sky/src/placement/stagger.rs`.

- The wait is the session's own share, by salt, of half the time until a role would go unfilled, less the time for the base. So a short window shortens it, and it is never over 22 s of the orbit.
- It is also at most half a second for each other session that the process knows of, in any cell, beyond three. Four sessions do not wait at all.
- Nothing waits in a repair or an operator's move, for a host that is too slow, while the source is out of range, or for a base that queues for a busy link. Nor does the vote of the only host that could stand by.

| Other option | Why not |
|---|---|
| A queue in each process, with a fixed gap | The cells, and a site's two sources, would each have their own. It also needs a rule for when the queue is longer than the time |
| Plan each session's crew for a slightly later time | It takes nothing from the margins. But a standby must be in range now, and each learner would be sent the log for longer |
| A start at a salted time before the deadline, with no state | Those whose time has passed when the need first shows would still start together |

## What it gains

One run each on 32 quiet cores, in ms. Before is `8c616b23`, and after is `ab9559fa`.

| | Pause p50, p95, worst | Control p95 | Worst input | Bases |
|---|---|---|---|---|
| `full-station.toml`, 102 s, before | 9.3, 21.6, 83 | 18.0 | 107 | 105 |
| After | 8.0, **11.1**, 19 | 15.5 | 42 | 76 |
| `plane-pass.toml`, 80 s, before | 25, 76, 138 | 44 | 213 | |
| After | 27, 75, 114 | 47 | 198 | |

`half-pass.toml` had 4.7, 10.0 and 15.5 in one later run of 80 s, beside a control of 6.9. That build had other changes too. Some of the full station's bases now fall after the end of so short a run. Hosts' cost is the same. The price is that a newcomer is ready later, by at most half of its margin.

**The plane pass gains nothing.** Its bases already queue for their links. Each successor starts to send to the next plane just after its fence, so the pass's later fences fall among those bases, on a machine with 28 of its 32 cores busy.
From the first fence on, each second's p99 is 70 to 87 where it was 28, also after the last fence. The switch is 7 at the median. The bases share no link with a commit. On a busier machine they took only 2 cores, but with them the live threads waited for a core as long as they ran, where it had been half as long. So nearly all of that pause is the machine's, or the bases' on it, and little is the fence's.

## Drains

A drain does fence all of a host's sessions within about 0.1 s. In the same instant every crew that had the host began to replace it, so each of those fences met all the bases. Those now wait for 1 s, and are then spread over at most 4 s.
That holds only while the draining host is hot and the source's window has the time, and not across thin links. A drain of five or more sessions therefore ends up to 5 s later.

Host 0 of `full-station.toml` was drained, which made 32 fences. These are two pairs of 16 s on 32 cores, with 2 to 11 s stolen.

| ms | Pause p50 | Pause p95 | Control p95 | Worst input |
|---|---|---|---|---|
| Before | 172, 110 | 380, 153 | 220, 65 | 408, 186 |
| After | 8.3, 10.8 | **10.7, 16.9** | 39, 31 | 73, 69 |

**Fences that come together cost little more than one.** With half the sessions, 16 of them paused for 3.9 ms at the median and 5.6 at worst. So they are not spread, which would only put the later ones among the earlier ones' bases.

## One fence

[Probes](stages-of-an-input.md#method) followed nine fences of six sessions, on a busy machine. Times are in µs, and the hop is 3,600.

| Step | Quickest | Median |
|---|---|---|
| The fence's way to the successor | 3,910 | 4,185 |
| Until it leads | 154 | 343 |
| Until its first outputs, and its first batch | 5, 21 | 33, 65 |
| That batch, until its entry is sent | 167 | 494 |
| Worst input that the old source had run, above the median | 3,581 | 5,901 |
| Worst input that it forwarded | 4,889 | 7,250 |

- **Leading before the last sync has ended would gain little, so it was not built.** The source waits for its own sync before it fences, and meanwhile the successor syncs too. In both fences that were read event by event, it had acknowledged the last entry before the fence came.
- **The hop is a floor for two kinds of input.** One that was about to be answered waits for the first outputs, since only one host may emit. One that had just arrived waits for the first batch, even if its client sent the successor a copy.
- What is left above the hop is about 1 ms of cold code and caches. On the quiet farm the switch is 4.9 to 5.1 ms at the median, and the control's p95 is 10 to 12. So the p95 is now the machine's stalls, and not the fence.

## Wrong guesses

- That the 111 moves "at 0 s" of [T2812](bugs/t2812-elections-as-the-load-begins.md) came with the load. The lab's clock reads zero throughout the set-up.
- That a wait for two sessions would be harmless. It shuffled seed 274 of the simulator's fixed set into a refusal, which is not the wait's doing: see below. Four sessions gain nothing from waiting, so they no longer do, and the simulator therefore never meets a wait. Dry runs do.

## Left alone

- At `ab9559fa`, `Plan::without_incidents(274)` is refused after one fault. The old source's copy diverges as a follower. The other three copies seem to descend from one donor, so nothing is emitted for the 2.0 s in which it replays its whole log.
- The plane pass's next bases could wait for its last fence. That would shorten the pause and no input's wait, since the same stalls would come a few seconds later. It would also idle the scarce links for 9 s of 80, before any source knows their load.
- A host that stalls for 50 to 100 ms a few times sends all its sources away at once. One plane pass on a busy machine had 88 such moves, 39 of them in one second, and some went [to a host that was about to set](bugs/t3120-limping-source-goes-back-to-a-setting-host.md). Three quiet runs had none, and one with 26 s stolen had 65.
- Each cell of a host compiles an app for itself, on two threads that do not give way.
- On a machine that gave the plane pass a third of the cores that it needs, its 200 sessions made 356 moves for being unheard and 29 for slowness in 83 s.
