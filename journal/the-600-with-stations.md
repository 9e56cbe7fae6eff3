# The 600 sessions, with stations

[The first run of the 600](fleet-600.md) paused for 51 ms, and most of that was the network between its machines. This entry follows the steps towards a second, with one cell for each machine. Each question was written before its machines were borrowed.

**The first step failed twice, so the others were not taken, and the 600 have not run again.** The plan said to stop there. It cost 13 core-hours, where the 600 would have cost about 300.

## Step 1: how many sessions does a machine of 8 cores hold?

**Question.** With everything on one borrowed machine, do 4, 6 or 8 sessions pause for under 10 ms at p95? The answer sets how many machines the 600 need. Only those machines can give it, since their disks and hypervisors differ from ours.

**Method.** `scenarios/one-cell.toml` with each count, on three machines, each in a different order. That costs what one machine would for three times as long, and also shows how much machines differ.

### Two false starts

They cost 3.2 core-hours, and measured nothing.

- With 740 of the 1,600 idle hosts up, all 8 cores were in TLS handshakes: hosts of a cluster with no signed configuration searched for one twice a second, for ever (O550). A trial on our own machine had stalled in the same way, and we had blamed its load. It should have been profiled before anything was borrowed.
- The next build could not create a second session in a large sky. Our trial of it had one session. A rehearsal must have the real counts, however small its states are.

### The first attempt

`1f5e39e7`, for 3 minutes under a sky twice as fast. Times are in ms. Each run has 9 to 19 handovers, so a pause's p95 is its worst. *Stolen* is the share of time that the hypervisor withheld. Every input was served.

| Sessions | Machine | Stolen | Pause p50, p95 | Control p95 | Bare path p95, under load | Median above the floor | Refusals |
|---|---|---|---|---|---|---|---|
| 4 | A | 9% | 7.4, 32 | 72 | 30 | 5.8 | 0 |
| 4 | C | 20% | 17, 71 | 53 | 23 | 12.7 | 0 |
| 6 | B | 3% | 9.2, 36 | 36 | 19 | 6.6 | 0 |
| 6 | A | 21% | 23, 76 | 754 | 162 | 14.4 | **19** |
| 8 | B | 1% | 15, 159 | 60 | 16 | 7.3 | 0 |
| 8 | C | 14% | 60, 336 | 257 | 52 | 41.6 | **1**, and 3 late successors |

We blamed the one disk, and gave up the third round of runs to test that, with every file in memory:

| Sessions | Machine | Stolen | Pause p50, p95 | Control p95 | Bare path p95, under load | Median above the floor |
|---|---|---|---|---|---|---|
| 4 | A | 13% | 7.3, 168 | 41 | 20 | 3.4 |
| 4 | B | 9% | 7.6, 34 | 38 | 20 | 2.9 |
| 4 | C | 20% | 19, 25 | 46 | 22 | 6.4 |

So the disk costs the median a few milliseconds, and is not the tail. Nor is paging: ten seconds had about 20 major faults.

### The second attempt

**Question.** The first had a sky twice as fast as the 600 would, so twice the bases, and lacked early notes. Do 4 sessions pause for under 10 ms with the real sky and the newest code, on other machines? If not, do 2?

**No.** [Five machines](one-cell/README.md) paused for 13 to 39 ms at p95. Of 30 handovers with 4 sessions, 16 paused for 10 ms or less, and of 9 with 2 sessions, 6 did.

### Why

Each second's worst latency follows the time that was stolen in it. The floor is 10.4. The two records had no common clock, so we shifted one by whole seconds to fit best, which gave the same shift, within 1 s, on all five machines.

| Stolen in that second | 4 sessions: seconds | Worst latency p50, p95 | 2 sessions: seconds | Worst latency p50, p95 |
|---|---|---|---|---|
| Under 1% | 654 | 24, 38 | 315 | 16, 22 |
| 1 to 5% | 227 | 28, 52 | 142 | 20, 26 |
| 5 to 15% | 130 | 39, 78 | 86 | 25, 45 |
| More | 69 | 67, 134 | 177 | 72, 152 |

1. **The hypervisor.** Three of the five machines had 7% or more stolen, and on two the bare path took 40 ms or more before any host had started. With 150 machines, the p95 would be theirs.
2. **Too few cores, even when none is stolen.** Four sessions keep 5 of the 8 busy. Hosts take 2.7 and the lab 2.2, of which the bare path is 0.4 and the stations 0.6. An input costs hosts 172 µs here against 84 on the farm, since each host has one or two sessions, and little to batch.
3. **A stall is paid more than once.** The control is 1.7 to 2.7 times the bare path. Our guess is the number of threads that an input passes: the load, the relay four times, two hosts' live threads, a turn, a log and the stations, against the bare path's four. That was not traced.

Two sessions on a machine from which nothing is stolen might just pass: their worst latency is then about 8 over the median at p95. The 600 would need 300 such machines, which is more cores than we can borrow.

### What it would take

Machines with cores of their own. The layout is built, and [has run with several labs on one machine](cell-per-machine.md). The steps that remain are ten cells with a plane withdrawn (`fleet-cells-10.toml`), a real power cut and a partition in the older layout (`fleet-24.toml`), and `fleet-cells.toml`.
**Stations have therefore never met a real power cut of a machine,** only those that the lab emulates.
