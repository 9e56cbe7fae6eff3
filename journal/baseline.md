# The baseline

Later versions are measured against **`927b9be`**, the first in which a full-size session moved from host to host under the lab, with every promise checked.

    statite run scenarios/baseline.toml --out out/baseline --seed N

That takes two minutes, makes about 120 handovers of 16 full-size sessions, and prints pause p95 and cost last. Give the old binary today's scenario file: it
[replaced an earlier one](early-seeding.md), and its windows are longer than the reference sky's.

These six runs alternated, on one otherwise idle virtual machine with 32 AMD EPYC cores. In each, every input was served and no answer was wrong.

| Seed | Commit | Verdict | Pause p50, p95, p99, ms | Control p95, ms | Above the floor p50, p99.9, ms | µs per input |
|---|---|---|---|---|---|---|
| 7101 | `927b9be` | Failed | 7.2, 35.0, 45.3 | 45.3 | 3.54, 167 | 188 |
| 7101 | `ff997a7` | Passed | 5.1, **8.3**, 11.2 | 7.6 | 2.57, 8.0 | 148 |
| 7102 | `927b9be` | Failed | 8.2, 156, 299 | 43.9 | 3.71, 226 | 180 |
| 7102 | `ff997a7` | Passed | 5.5, **8.5**, 13.0 | 7.5 | 2.64, 8.1 | 150 |
| 7103 | `927b9be` | Failed | 7.3, 215, 369 | 118 | 3.58, 312 | 178 |
| 7103 | `ff997a7` | Passed | 5.6, **9.1**, 14.4 | 8.0 | 2.68, 8.8 | 151 |

**Not all of that gain is the runtime's.** Each binary brings its own lab. The old one's emulator was 11 to 52 ms late at the 99th percentile and dropped packets, against 0.1 ms now.
So its tails overstate what its hosts did. The medians and the cost are the fairer comparison: about 2 ms less pause, 1 ms less latency, and 18% less cost.

The steps between are in [host threads](host-threads.md), [link emulation](link-emulation.md), [early seeding](early-seeding.md), [tail latency](tail-latency.md) and [batching](batching.md).

## Later

The same command and kind of machine, alternating again. Recovery, seeding and catching up had changed, and this scenario shows none of that: the two are alike but for a bad run each, and the new one takes more memory.

| Seed | Commit | Verdict | Pause p50, p95, p99, ms | Control p95, ms | Above the floor p50, p99.9, ms | µs per input | Memory, in states |
|---|---|---|---|---|---|---|---|
| 7101 | `a6fc61c` | Passed | 5.0, 8.8, 10.0 | 8.2 | 2.57, 7.8 | 161 | 3.56 |
| 7101 | `b7c1cb2` | **Failed** | 5.9, **79.4**, 180 | 33.7 | 2.82, **238** | 152 | 3.87 |
| 7102 | `a6fc61c` | Passed | 5.4, 8.7, 14.5 | 7.8 | 2.52, 8.1 | 146 | 3.58 |
| 7102 | `b7c1cb2` | Passed | 5.2, 8.5, 9.7 | 7.8 | 2.65, 8.3 | 150 | 3.87 |
| 7103 | `a6fc61c` | **Failed** | 5.5, **11.8**, 21.3 | 11.3 | 2.79, 13.9 | 158 | 3.60 |
| 7103 | `b7c1cb2` | Passed | 5.2, 8.0, 17.1 | 7.9 | 2.60, 8.3 | 152 | 3.82 |

I do not know what stalled the second run for up to 300 ms. Its logs were not kept.

## After the tail work

The same again, after [the work on disk and scheduler](sharing-a-machine.md). Each binary brings its own lab, and part of that work was in the lab.

| Seed | Commit | Verdict | Pause p50, p95, p99, ms | Control p95, ms | Above the floor p50, p99.9, ms | µs per input | Longest catch-up, s |
|---|---|---|---|---|---|---|---|
| 301 | `28a734c` | **Failed** | 5.4, **13.1**, 20.1 | 14.1 | 2.72, 11.9 | 168 | 0.97 |
| 301 | `e0b0e5f` | **Failed** | 5.2, **10.25**, 19.2 | 8.6 | 2.60, 9.1 | 152 | 0.47 |
| 302 | `28a734c` | Passed | 5.2, 7.5, 15.8 | 9.6 | 2.61, 8.8 | 153 | 2.07 |
| 302 | `e0b0e5f` | Passed | 5.2, 7.9, 13.5 | 9.9 | 2.54, 8.9 | 149 | 0.55 |
| 303 | `28a734c` | **Failed** | 7.5, **26.6**, 329 | 31.1 | 2.68, **233** | 150 | 2.31 |
| 303 | `e0b0e5f` | Passed | 5.1, 7.8, 10.7 | 8.1 | 2.51, 7.7 | 147 | 0.56 |

The pause is better in two pairs of three, and cost and median latency a little better in all three. But only the gain in catching up is larger than the old commit's own spread.

## The second round's starting point

Comparisons of speed in the second round start from `9228d0c`. It has the fixes for the ways in which acknowledged work could be lost, and no work on speed.

## With stations

Three pairs against `927b9be`, in the order shown, on 32 AMD EPYC cores. **The machine was disturbed:** *stolen* is for how many seconds its cores waited for its host's, and a quiet run has under 5.
Every input was served, no answer was wrong, and every run failed on its pause and its median.

| Seed | Commit | Stolen | Refusals | Late catch-ups | Pause p50, p95, p99, ms | Control p95, ms | Above the floor p50, p99.9, ms | µs per input |
|---|---|---|---|---|---|---|---|---|
| 96011 | `927b9be` | 28 | 0 | 0 | 8.4, 44.7, 50.5 | 32.0 | 4.14, 59.7 | 185 |
| 96011 | `89f8c36b` | 148 | 0 | 0 | 6.6, 22.1, 49.7 | 26.2 | 5.48, 668 | 118 |
| 96012 | `89f8c36b` | 114 | 0 | 1 | 8.4, 20.8, 86.3 | 33.4 | 6.66, 82.3 | 120 |
| 96012 | `927b9be` | 458 | 36 | 11 | 23.9, 7,080, 33,040 | 262 | 9.81, 53,051 | 182 |
| 96013 | `927b9be` | 486 | 28 | 4 | 21.2, 24,416, 37,103 | 79.9 | 10.6, 36,405 | 172 |
| 96013 | `89f8c36b` | 318 | 0 | 1 | 10.9, 67.2, 365 | 25.4 | 8.57, 569 | 120 |

Only the cost can be compared: hosts take a third less. It leaves out the stations, which the old commit lacks. The tails follow the stolen time, and the old commit's two collapses had the most.
The new median is the higher in the first pair, and now includes the stations' notes. The runs were not repeated.
