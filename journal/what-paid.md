# Which of the measures against stalls pay

Core claiming, the stall watchdog, the shared file pool, the adaptive disk rests and the cadence all stay, because switching off any one made the tail worse in most pairs of some scenario.
The evidence is good for the pool, fair for the rests, and weak for the other three.

## The problem

These five were added one after another, mostly on single runs or on comparisons within a run. Since then the log has moved to io_uring, and only one follower is sent entries at once. Any of them might have become needless, or never have helped.

A temporary patch gave each an environment variable that switches it off. Runs alternated on virtual machines with 32 AMD cores and nothing else on them, in varying order. Each was

    statite run scenarios/NAME.toml --duration 45s --seed N --out out

with the duration that its section gives. There were two builds, on a machine each. Build A keeps any number of files in a pool, and build B keeps 2 GiB. Every run is below.

Times are in ms. Stalls are those over 10 ms, per session hour. Cost is in µs per input. **These runs are short.** One has 12 to 42 handovers, so its pause p95 is one of its three worst, and a single stall of the machine can set it.
None has enough handovers to pass its scenario.

## With cores to spare

`baseline.toml` for 45 s. Switching off claims also lets the lab's threads use every core. The rests are both the one after a slow piece of a base and the one after a chore (`store/src/disk/stream.rs`).

| Switched off | Build, seed | Pause p95 | Control p95 | Above the floor p50, p99.9 | Stalls | Cost |
|---|---|---|---|---|---|---|
| Nothing | A 1 | 5.98 | 4.27 | 2.51, 5.48 | 0 | 151 |
| | A 2 | **57.31** | **43.84** | 2.42, **43.42** | 333 | 144 |
| | A 3 | 5.72 | 4.56 | 2.48, 5.71 | 0 | 150 |
| | B 4 | 7.33 | 5.28 | 2.58, 6.90 | 88 | 152 |
| | B 5 | 5.62 | 4.62 | 2.46, 5.59 | 20 | 149 |
| Claims | A 1 | 6.09 | 6.78 | 2.62, 6.29 | 69 | 156 |
| | A 2 | 7.59 | 6.28 | 2.69, 6.63 | 88 | 154 |
| | A 3 | 6.30 | 4.61 | 2.52, 5.79 | 10 | 151 |
| The watchdog | A 1 | 10.19 | 7.08 | 2.49, 6.79 | 235 | 143 |
| | A 2 | 5.83 | 5.02 | 2.47, 5.84 | 44 | 145 |
| | A 3 | 6.70 | 6.82 | 2.49, 6.20 | 64 | 145 |
| Both of those | A 1 | 5.74 | 5.56 | 2.62, 6.36 | 0 | 151 |
| | A 2 | 6.53 | 6.36 | 2.56, 6.36 | 49 | 149 |
| | A 3 | 9.55 | 5.47 | 2.43, 5.78 | 108 | 140 |
| | B 4 | 7.73 | 5.77 | 2.64, 6.83 | 83 | 152 |
| The rests | A 1 | 5.87 | 6.62 | 2.57, 6.38 | 83 | 154 |
| | A 2 | 9.01 | 17.87 | 2.44, 6.89 | 216 | 147 |
| | A 3 | 9.25 | 7.83 | 2.60, 7.38 | 216 | 153 |
| Sharing the pool | A 1 | 5.87 | 3.90 | 2.42, 5.25 | 0 | 146 |
| | A 2 | 5.98 | 4.78 | 2.56, 5.68 | 0 | 152 |
| | A 3 | 5.77 | 4.68 | 2.63, 6.08 | 0 | 154 |

I do not know what stalled the second run, which had everything on. It loses to every other run of its seed, so **none of these measures won three pairs of three on the tail**. The partner of B 5 was not run, for lack of time.

- **The rests pay.** Without them, control p95 was 6.6 to 17.9 ms. In four of the five runs with everything on it was 4.3 to 5.3.
- **Claims and the watchdog seem to pay about a millisecond, together.** The median control p95 is 4.65 ms over the eight runs that had both and the rests, and 6.0 over the ten that lacked one or both. I chose that grouping after seeing the figures.
  Neither is any use alone: with one of them, the tail was no better than with none. The watchdog probably costs about 3% of the processor time.
- **Sharing the pool made no difference here.**

## The pool, when hosts are wiped

`source-loss.toml` for 55 s, on build B. Without sharing, each host has a pool of its own.

| Seed | Pool | Pause p95 | Control p95 | Above the floor p50, p99.9 | Stalls | Cost | Peak disk, GiB |
|---|---|---|---|---|---|---|---|
| 1 | Shared | 10.84 | 6.32 | 2.63, 6.61 | 213 | 177 | 12.1 |
| | Own | 11.76 | 10.41 | 2.62, 13.56 | 973 | 174 | 14.6 |
| 2 | Shared | 7.77 | 4.73 | 2.62, 6.58 | 121 | 178 | 12.8 |
| | Own | 6.56 | 10.91 | 2.67, 89.34 | 777 | 170 | 15.6 |
| 3 | Shared | 7.86 | 7.04 | 2.58, 7.01 | 330 | 169 | 13.3 |
| | Own | 11.58 | 13.02 | 2.67, 14.90 | 724 | 168 | 15.1 |

**Sharing pays**, in all three pairs: under half the stalls, at most half the p99.9, and about 2 GiB less disk. One thing favours it unfairly. The lab puts a wiped host's files in the shared pool either way, and without sharing nobody reuses them.

## The cadence, with too few cores

25 s under `taskset -c 0-15`, where the hosts and the lab fill all 16 cores. The first pair of `crowded.toml` is on build A, and the rest are on B.

| Scenario, seed | Cadence | Pause p95 | Control p95 | Above the floor p50, p99.9 | Stalls | Cost |
|---|---|---|---|---|---|---|
| `baseline` 1 | On | 13.51 | 12.07 | 3.69, 12.45 | 2,701 | 140 |
| | Off, the machine's first run | 22.56 | 27.25 | 4.15, 29.65 | 6,151 | 173 |
| `baseline` 2 | On | 7.71 | 12.01 | 3.48, 12.70 | 1,668 | 136 |
| | Off | 13.93 | 10.16 | 3.25, 12.17 | 1,188 | 138 |
| `baseline` 3 | On | 7.80 | 31.60 | 3.68, 27.30 | 2,757 | 136 |
| | Off | 7.78 | 10.48 | 3.37, 10.10 | 1,240 | 139 |
| `crowded` 1 | On, the machine's first run: **4 refusals** | **5,990** | 49.15 | 8.70, **5,870** | 733 | 220 |
| | Off | 22.25 | 40.86 | 4.68, 56.96 | 6,072 | 144 |
| `crowded` 2 | On | 13.33 | 11.49 | 6.55, 15.46 | 5,893 | 139 |
| | Off | 27.27 | 32.19 | 3.66, 40.86 | 4,184 | 141 |
| `crowded` 3 | On | 14.53 | 16.33 | 6.06, 21.71 | 7,204 | 137 |
| | Off: two successors were hot too late | 25.26 | 37.25 | 4.00, 52.03 | 6,330 | 146 |

Each machine's first run cost far more than any other, probably because its memory had never been touched. I should have made a run to warm up, and the two pairs that include a first run say little.

In the other four, the cadence saved 1 to 6% of the processor time. Under `crowded.toml` **it trades the median for the tail**: it added 2 to 3 ms to the median, and about halved the pause p95, the control and p99.9. Under `baseline.toml` it did not help the control or p99.9.
It stays because a host that is short of cores should keep its handovers on time, and because it does nothing while there are cores to spare. It is the first that I would measure again.

## Why none moves to the lab

Claims and the shared pool were built because the lab's hosts share one machine, as satellites would not. But a satellite's cells do share machines and disks, so real processes now meet the same conditions. The runs above had one cell for each host, and I did not measure with more.

## A wrong guess

**That the shared pool could go**, after the first three pairs. In 45 s with no bound on a pool and no wipes, hardly anything is freed, and freeing is what the pool avoids.
