# What the farm's slowest inputs are made of

The farm should pause for at most 7 ms at p95. But in a second with no handover the worst input (the *control*) was already 9 to 11 ms late.
**The tail has three causes: the one disk that all processes share, a saturated live thread, and the machine's own host. The target is still missed.** Two remedies were built and reverted.

## Method

[Probes](the-farms-tail/probes.patch) wrote a line for each input that was 3 ms above its session's median, and for each step of over 1 ms: a wait in a socket, a round, a turn, a sync, the relay and the load.
A late input was put down to the longest step that it overlapped, in any process, so the shares are estimates. `perf` then said where those steps' threads had been.

Times are in ms. Runs were on a virtual machine of 32 cores with nothing else on it, and every one had no refusal. Most were `farm.toml` for 46 to 48 s with `sky.speedup=2`, which gives about 22 handovers, so a pause's p95 is its second worst.
*Stolen* is for how many seconds the machine's cores waited for its host's. Each row is one run.

## The causes

| Cause | Evidence |
|---|---|
| The disk | Before outputs waited at the station, 16 of the 20 worst stalls had syncs of 3 to 13 ms in both the logs and the stations. One queue takes 25,000 requests a second: 16,000 small writes, 4,600 flushes, 3,500 to 6,300 writes of metadata, and 900 of 256 KiB. During slow syncs small writes took 2.4 times as long, and one large write took 4.4 ms. In some runs every sync stopped for 25 to 170 ms |
| The live thread of the host with 18 sources | It runs all the time, and its rounds reach 5 ms. Its profile is flat: the protocol 26%, the kernel 20%, allocating and copying about 15%, QUIC 8% |
| Turns behind that thread | Turns of over 3 ms had used 0.2 ms of processor time, and waited 2.9 behind a live thread, while nine cores were idle. Linux looks again only at its 4 ms tick |
| The machine's host | With 1 to 9 s stolen and no long stall of the disk, the control's p95 was 8 to 12. With 50 to 90 s it was 12 to 17, and with 196 s it was 120 |

## Each change by itself

| Build | Change | Stolen | Median above the floor | Pause p50, p95 | Control p95 | µs an input |
|---|---|---|---|---|---|---|
| Before marks, 100 s of the real sky | Bases always in huge pages | 6 | 11.8 | 5.9, 11.1 | 10.5 | 134 |
| | [Small pages where huge ones are slow](bases-and-the-tail.md) | 6 | 11.8 | 6.9, 9.0 | 11.0 | 123 |
| Marks, three relay threads | None, traced, 40 s | 1 | 6.5 | 7.5, 11.6 | 12.2 | 142 |
| | The live thread yields after each round | 3 | 6.6 | 8.4, 14.9 | 10.7 | 142 |
| | That, with bases in memory | 6 | 6.3 | 7.3, 11.3 | 19.7 | 144 |
| | That, with every file in memory | 1 | 4.0 | 6.5, 9.1 | 8.6 | 142 |
| The same with the yield, another machine | None | 3, 51 | 5.6, 6.7 | 6.0, 9.0; 8.0, 14.4 | 7.9, 11.9 | 135, 159 |
| | Early notes | 12, 87 | 4.6, 5.7 | 8.6, 10.4; 12.2, 16.1 | 8.6, 14.4 | 139, 140 |
| | Bases synced every 2 MiB | 9 | 5.8 | 5.6, 10.0 | 11.5 | 136 |
| | One lane to each peer | 7 | 5.7 | 6.3, 9.3 | 7.8 | 136 |
| Fewer answers to notes, and stations' files written in advance | Six polling relay threads | 2 | 5.5 | 6.1, 8.8 | 8.2 | 131 |
| | Three | 50 | 6.3 | 7.4, 20.5 | 16.6 | 160 |
| | Three, and no yield. The disk stalled | 1 | 5.7 | 11.3, 180 | 181 | 131 |
| | Three, and early notes | 3 | 4.1 | 7.7, 11.1 | 8.4 | 136 |
| | Three, and early notes from a term's first entry. The relay fell behind | 10, 1 | 4.6, 4.1 | 7.8, 64; 9.3, 39 | 64, 9.2 | 138, 130 |

Four more runs of the second build had 51 to 196 s stolen, and paused for 14 to 181 ms at p95.

**Early notes** take 1.0 to 1.4 off the median, and add 1.6 to 2.6 to the median pause. A successor offers none until a station has released one of its messages. When it offered at once, the fence's own part of the pause fell from 7.9 to about 7, against 6.1 with no early notes.

## Built, and reverted

**Fewer polling relay threads** (`6c3d0fa3`, `19c88cb8`), from [the unreleased work](relay-threads.md). The lab took 9.5 cores in place of 12.3. But in three of five runs of the last build the relay fell 10 to 21 ms behind, once with only 0.5 s stolen, and the tail was no better in the others.
The cause was not traced. A spare thread that is preempted while it holds a socket would do that, and might explain T555 too.

**A busy live thread that yields** (`fee9f6a0`). Yielding after every round took turns of over 3 ms from 210 to 22 in a run. The commit yields only after 200 µs without a sleep. Once stations answered fewer notes there were 18 such turns without it, and 9 to 20 with.
No farm run showed a shorter pause. One pair of demos of 24 s on four cores favoured it, with a control p95 of 16.5 against 24.8. It is worth more pairs, and the cases have not been run with it.

## Wrong guesses

- That moving bases is the cause. Late inputs were two to five times as frequent while bases moved, but the disk stalled before the first one too, and keeping bases in memory did not help.
- That page faults are. Two runs of 100 s had one major fault between them.
- That the lab's polling starves the hosts. About nine cores were idle.

## How far each stage is from its limit

| Stage | Now | Limit | What would close the gap |
|---|---|---|---|
| The log's sync and the station's, in series | 2.5 of the median | About 0.65: twice a write of 0.19 and a flush of 0.13 | A disk for each process, as real hosts have, or fewer requests |
| The rest of the median | 3 to 4 | 0.5 for the tick, the turn and the site's link | Cheaper rounds: [whole ticks](whole-ticks.md) |
| The fence | 6.1 at p50 | The hop, 3.6 | [Its steps](unreleased/what-a-pause-is-made-of.md) were not changed |
| The control | 8 at p95, and 8.6 with no disk | About 1 | A live thread with time to spare |

Not tried: link-time optimisation, 64 KiB pieces for bases, and a station that writes its header less often.

## Against `3b93b6a9`

Three alternating pairs of `farm.toml` for 130 s, with seeds 93411 to 93413, 24 handovers each, and 1 to 7 s stolen. Every input was served, with no refusal. The floor is 12.8.

| | Pause p50 | Pause p95 | Worst pause | Control p95 | Latency p50 | Latency p99 | µs an input |
|---|---|---|---|---|---|---|---|
| `3b93b6a9` | 6.2, 6.4, 7.2 | 11.5, 10.7, 17.5 | 15.3, 14.3, 19.2 | 10.3, 10.5, 16.5 | 24.2, 24.7, 24.6 | 27.6, 28.7, 28.7 | 123, 120, 121 |
| `2a5c2d40` | 6.3, 6.2, 5.8 | 9.1, 7.1, 8.6 | 9.1, 7.2, 8.8 | 6.4, 6.5, 6.8 | 18.1, 18.0, 18.1 | 20.8, 20.8, 21.2 | 120, 119, 122 |

The pause's p95 is now within 0.2 of that of the 100 ms around the fence, so what is left of it is the fence's own.

## At full length

One run each of `04c38e32`, with seeds 93421 to 93423. On this path it differs from `2a5c2d40` only by a refactoring. Every input was served, with no refusal. **All three end in `FAILED`, and miss their targets.**

| | Stolen | Planned handovers | Pause p50, p95, p99, worst | Control p95 | Median above the floor | µs an input | Target |
|---|---|---|---|---|---|---|---|
| `farm.toml`, 600 s | 65 | 119 | 6.6, 9.98, 19.0, 38.0 | 11.4 | 5.5 | 117 | 7 at p95, 10 at p99, and a median of 3.5 |
| `crossing.toml`, 600 s | 8 | 82 | 8.6, 10.7, 28.4, 28.4 | 7.6 | 4.3 | 115 | 10 at p95 |
| `demo.toml` on four cores | 0 | 12 | 9.5, 11.7, 11.7, 11.7 | 12.6 | 7.5 | 186 | 10 at p95, and a median of 3.5 |

The farm kept the promise of 10 ms by 0.02, which is chance. Its worst pauses were not the fence's, whose worst was 12.6. The crossing's 69 far handovers paused for 11.6 at p95 against the early median.

With headsets on WebSockets the farm's median was 5.87 above the floor, against 5.46 for the lab's clients. One station served 65 headsets with no refusal, at a median of 10.9, while the lab's load threads were saturated.
Those were single runs of 35 s, on an earlier build with the probes and both reverted changes.

The farm was not timed with the stations' link cut, or with a station dead.
