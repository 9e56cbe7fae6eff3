# The 600 sessions, after the work on limits

**At `ba892045` the 600 were all served, and safely, with 309 refusals and a pause of 381 ms at p95. At `58693543` those were 665 and 1,151.** The machines lost twice as much time to their hypervisors as before, and nearly every refusal was on one that did.
Sessions no longer move again and again, and backlogs drain. The limit of 10 ms is far off, and the pause is not within twice the bare path.

Each question was written before its machines were borrowed.

## Step 1: what did the work on speed and on moves change on real machines?

**Question.** With 150 sessions on the same 54 machines, is the control still five times the bare path, as at `58693543`? Do sessions still leave stalling hosts more often than promise 9 allows?
One machine cannot say: it carries 48 sessions, its hosts all stall together, and its packets cross no network.

**Method.** One run of 200 s of `fleet-150.toml` for each commit, with seed 83101, 11 ground machines, a drain from 40 to 100 s, a power cut and a partition. The machines are virtual, with 8 cores each. It cost 68 core-hours.

**The two were much alike, except for moves away from a slow host, which made the newer one's pause seven times as long.** Both served all 135,698,141 inputs with no refusal. Times are in ms.

| | `58693543` | `614efd21` |
|---|---|---|
| Pause p50, p95 | 17.5, **55** | 13.8, **375** |
| The same, of moves by plan | Not told apart | 11.9, 40 |
| Moves for slowness, and their median pause | Not told apart | 12, 380 |
| Control p95; bare path p95 under load | 42; 20 | 38; 18 |
| Input p50, p99, worst | 19.6, 52, 568 | 19.5, 56, 973 |
| Slowest resume | 482 | 920 |
| µs an input: hosts; the lab | 112; 101 | 110; 87 |
| Stations' cores, running and waiting for one | 14.6, 26.5 | 8.5, 11.3 |
| The relay's lateness at p99 | 7.2 | 5.0 |
| Share of time stolen, at p50 and p95 | 2%, 20% | 3%, 19% |
| Warnings of slow syncs and rounds | 7,592 | 1,212 |

So most of the control of 92 that `58693543` had on other machines was those machines'. Our guess, that stations had more than doubled it, was wrong.

Eight of the twelve moves left one process in the same instant, and four another. Their inputs had been taking 35 to 45, where 25 was usual. Each move then had a gap of 150 to 250.
Both machines were 80 to 85% busy for some seconds, sending and saving bases, and lost under 10% to the hypervisor. On the first, the live thread ran for a third of the time and waited for a core for 60%.

## Step 2: should the threads that an input waits for go first?

**Question.** In step 1, sessions left machines on which the live thread waited for a core 60% of the time, while bases were sent and saved. Does a higher priority for it, and for stations, shorten the worst input of a second?
That depends on machines of 8 cores whose network takes their own cores, and on many bases at once.

**Method.** One run of `fleet-150.toml` with no outage, in which `renice` changes the threads' priorities on all machines every 5 s, in turn.

**Yes, in the tail.** Each row has about 310 seconds of one ground machine's clients, from one run of 230 s. It cost 42 core-hours. The relay is at -15 except in the last row.

| At a negative nice value | Worst input of a second: p50, p95, p99 | Moves for slowness | Longest pause |
|---|---|---|---|
| Only the relay | 68, 179, 364 | 4 | 354 |
| And the live thread and the log's, at -10 | 63, 114, 217 | 0 | 72 |
| **And stations and the load, at -10** | 59, 126, 171 | 0 | 101 |
| All those at -15, and turns at -10 | 69, 119, 171 | 0 | 87 |
| Nothing | 75, 237, 326 | 6 | 212 |

The median input did not change, and the live thread's waits fell only from 0.36 to 0.30 of its running time. Most waits are short ones, for the kernel's own work on packets. Moves come in bursts, so that column is only three events.

| How a host gets it | |
|---|---|
| **It is started with `Nice=-10`, and its other threads go back to 0** | Chosen. The host needs no privilege, nothing is below the machine's other programs, and a host that is started plainly is unchanged |
| The live thread asks for it | A host that runs as root would outrank the machine unasked, and the lab's relay on one machine |
| It asks only as far as `RLIMIT_NICE` allows | The lab would have to raise that limit, which our machine refuses |
| Bases and replay are lowered | [Tried before](host-threads.md#what-went-wrong): on a machine that others fill, a base then starves |

## Step 3: the 600

**Question.** With one judge of moves, floors under the pacer and the window, and hosts started at -10, are the 600 served with no refusal and no repeated moves, where `58693543` had 665 refusals and paused for 1,151 ms?
That collapse needed ground machines that the hypervisor starved for minutes, and sites of 65 sessions.

**Method.** [The same command](where-the-time-goes-at-full-size.md#method) on as many machines, although `statite plan` asks for 255. First `fleet-150.toml` runs on 54 machines, as in step 1, and the 216 are borrowed only if it does not collapse.
The two cost 40 and 345 core-hours. Their reports are in [fleet-150-again](../docs/results/fleet-150-again) and [fleet-again](../docs/results/fleet-again).

**The 150 did worse than in step 1, on other machines:** 27 refusals, a pause of 225 ms at p95 and a control of 211. From about 80 s on, one ground machine with a station of the largest site lost 40 to 50% of its time, and all nine refused sessions were its own.
There were 2 moves for slowness, where step 1 had 12, and 8 for being unheard. No input waited over 3.9 s, and no session moved more than three times. We took that for no collapse. No run compares the two commits on a starved machine.

### Where the time goes

Each column is one run, on different machines. Times are in ms unless stated.

| | `58693543` | `ba892045` | Limit, and how it is counted |
|---|---|---|---|
| Share of time stolen, in a machine's second: p50, p95 | 2%, 26% | **6%, 47%** | |
| Bare path p95, idle and under load | 21, 95 | 24, 113 | |
| Inputs served | All 1,064,693,082 | All 1,064,693,082 | |
| Promises 1 to 7 | Kept | Kept | |
| Refusals; sessions | 665; 55 | **309; 93** | 0 |
| Moves: by plan or drain, too slow, unheard | 1,741, 191, 663 | 1,614, 125, 67, and 49 others | Only the first kind |
| Most moves of one session | 35 for being unheard | 8, where 7 are allowed | |
| Input: p50, p99, last | 34.7, 6,574, 57,770 | 32.5, 566, 11,403 | 10.5 of light time, at the median |
| Pause: p50, 90%, p95, last | 34, 361, 1,151, 11,073 | 37, 229, **381**, 6,609 | 2.9, the median hop |
| Pause p95 of moves by plan alone | 177 | 200 | |
| Control p95 | 155 | 206 | |
| Gap in outputs at a fence: 50%, 90%, last | 15, 304, 2,770 | 12, 74, 4,444 | 2.9 |
| Catching up, s: 50%, p95, last | 0.30, 1.2, 33 | 0.28, 1.5, 21 | |
| Resuming after a fault, s: 50%, last | 0.15, 0.49 | 0.04, 0.22 | |
| Hosts, µs an input; the lab, with its stations | 127; 100 | 115; 86 | About 42, with the app on three copies |
| Hosts' machines, %: in programs, in the kernel, idle, on disk, stolen | 21, 27, 42, 5, 6 | 19, 23, 40, 5, 13 | |
| Ground machines, the same | 26, 37, 27, 5, 5 | 23, 32, 29, 6, 10 | |
| Hosts' cores, running and waiting for one: live; replay; run | 140, 54; 79, 44; 40, 37 | 126, 51; 73, 54; 36, 54 | |
| Stations' cores, the same | 34, 42 | 21, 15 | |
| The relay's live threads, the same | 118, 80 | 101, 46 | |
| The relay's lateness at p99 | 60 | 51 | 3 |
| Warnings of slow syncs and rounds | 200,994 | 19,805 | |
| Why the last were last | Two starved ground machines, whose sessions moved again and again | A ground machine that lost 50 to 63% for 15 s, and whose sessions then moved once | |

The run fails the lab's own check, as the earlier one did: the relay fell behind, and six machines fell silent unarranged. Three successors were hot late. The partition met only two sessions. The bare path's threads do not go first, as hosts' now do.

**The refusals.** The report lists at most four for a session, and so has 220 of the 309, of all 93 sessions. No fault explains them. Each came while one of its session's machines was losing over a tenth of its time. That says little, since only 61 of the 1,855 pauses had no saturated machine.
This says more: 196 of the 220 came while the session's ground machine was losing over 30%, which ground machines did for 9% of the run. The median was 57%. Five machines had 188 of them.

**The pause.** A move by plan pauses no longer than a second with no move, 200 against 206. The other 180 come from the 13% of moves that flee a stall, and whose pause is mostly that stall. So what stands in the way is, in order:

1. The machines. With none of Statite's code, the worst input of a second is 113 late.
2. An input passes more threads and machines than the probe, so the control is 1.8 times the bare path. It was 2.1 times in step 1.
3. Sessions still leave for a stall that is on the ground, where no move helps. That is [T3430](bugs/t3430-one-move-behind-a-starved-station.md).

**Starting 216 machines cost 87 core-hours,** a quarter of the run. Starting the labs cost 50 more.
