# The 600 sessions, after the work on limits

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

**Method.** [The same command](where-the-time-goes-at-full-size.md#method) on as many machines, although `statite plan` asks for 255. First `fleet-150.toml` runs for 130 s on 54 of them, and the rest are borrowed only if it does not collapse.
