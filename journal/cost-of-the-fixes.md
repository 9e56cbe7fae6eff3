# What the fixes since `193c9407` cost

`statite run scenarios/farm.toml --duration 130s`, from release builds, in three alternating pairs on a quiet machine of 32 AMD EPYC cores.
Each run has 24 sessions, 24 handovers and 12,479,793 inputs. No client was refused.

| Commit | Pause p95, ms | Median above the floor, ms | Worst latency, ms | CPU for an input, µs |
|---|---|---|---|---|
| `193c9407` | 5.93, 6.32, 6.53 | 3.21, 2.94, 3.03 | 29, 25, 122 | 130, 118, 118 |
| `7cdd0859` | 7.30, 6.71, 7.20 | 3.20, 2.96, 3.00 | 34, 51, 23 | 122, 117, 118 |
| `193c9407`, in a second set of pairs | 6.71, 5.67, 6.19 | 3.00, 2.84, 2.98 | 25, 25, 106 | 127, 114, 117 |
| `662efd6b` | 6.67, 7.33, 7.12 | 3.10, 3.02, 3.10 | 24, 43, 25 | 120, 117, 119 |

The pause was longer in five pairs of six, by up to 1.7 ms. Which fix does that has not been traced. The other figures are within the runs' spread.

The lab failed all twelve runs, because the scenario expects 60 handovers, which 130 s cannot give. One run of `193c9407` also broke the limit at p99.9, with 38.9 ms.
Every median over 3 ms is T13.

## Both stations note
`7e1004b6` shows nothing until both stations have synced its mark ([R901](bugs/r901-one-station-hides-a-rollback.md)). It also checks for overflow. The method is the same, but that machine was busier, as the release's own figures show.

| Commit | Pause p50, ms | Pause p95, ms | Median above the floor, ms | Worst above the floor, ms | The machine's CPU, s | Its wait for cores, s |
|---|---|---|---|---|---|---|
| `193c9407` | 6.55, 5.54, 6.01 | 9.26, 7.25, 8.01 | 3.63, 3.57, 3.48 | 20, 19, 96 | 3,262, 3,165, 3,087 | 76, 36, 64 |
| `7e1004b6` | 7.18, 8.65, 6.37 | 14.34, 15.62, 8.48 | 12.88, 12.97, 11.44 | 31, 158, 34 | 3,348, 3,378, 3,310 | 80, 77, 3 |

Every input waits 8 to 9 ms longer, for a round trip to the ground and a sync. The pause broke its limit of 10 ms in two runs of three. Both are [T1403](bugs/t1403-notes-break-the-limits-on-time.md).
The fix stays, since the loss of acknowledged inputs is worse. All inputs were served, and nobody was refused.

`e2901d06` no longer makes a successor wait for notes that have been answered. The method is the same, on a quiet machine.

| Commit | Pause p50, ms | Pause p95, ms | Median above the floor, ms | Worst above the floor, ms | The machine's CPU, s |
|---|---|---|---|---|---|
| `193c9407` | 5.27, 5.39, 5.33 | 7.62, 6.02, 6.10 | 3.04, 2.88, 2.92 | 17, 11, 105 | 3,179, 2,998, 3,005 |
| `e2901d06` | 6.47, 6.15, 6.40 | 11.66, 21.01, 8.82 | 11.57, 11.57, 11.52 | 31, 121, 29 | 3,344, 3,342, 3,331 |

So that did not bring the pause back under its limit, and a busy machine was the wrong guess. The typical handover costs only 1 ms more. With 24 handovers the p95 is the second worst, and what delays those has not been traced.

## Under faults
`statite run scenarios/station-faults.toml --duration 140s`, in three alternating pairs on the same kind of machine. Each run had the scenario's first 12 faults, served all 4,479,935 inputs and refused nobody.

| Commit | Median time to resume, s | Slowest, s | Median above the floor, ms | CPU for an input, µs |
|---|---|---|---|---|
| `193c9407` | 0.07, 0.07, 0.07 | 0.86, 0.85, 0.86 | 2.69, 2.59, 2.63 | 188, 174, 174 |
| `98c718bc` | 0.27, 0.27, 0.27 | 0.89, 0.88, 0.88 | 10.02, 10.05, 10.34 | 184, 185, 192 |

The 0.2 s is the wait before a source goes on with one station. No promise of safety was broken, and the second was not tested. The lab failed all six runs, since later faults never fell due.
Each bug's file says what else its fix costs in availability.

## The whole scenarios
One run of each at `21fd6bc5`, on the same kind of machine. Every input was served, and promise 7 was kept. The lab's verdicts on promises 1 to 6 were not saved.

| Scenario | Inputs | Faults | Slowest resume, s | Pause p95, ms | Refusals | The machine's wait for cores, s |
|---|---|---|---|---|---|---|
| `faults.toml` | 53,479,821 | 46 | 1.81 | 300 | 86 | 649 |
| `station-faults.toml` | 19,199,935 | 20 | 0.91 | 993 | 14 | 91 |
| `crossing-faults.toml` | 38,399,821 | 18 | 0.30 | 13 | 0 | 261 |

A second run of the first two, at `43ef8b21`, served every input. `faults.toml` kept promises 1 to 7 and 10, with 39 refusals and a pause of 40 ms at p95.
`station-faults.toml` kept them too, except that it does not test the second. It refused nobody, and paused for 15 ms.

In the first runs all three failed the limit on the pause, and the first two also promise 11: [T1733](bugs/t1733-whole-fault-scenarios-refuse-clients.md).

## Version 6, with jobs and live data

`statite run scenarios/farm.toml --duration 130s`, in three alternating pairs with seeds 48611 to 48613, on a 32-core machine with nothing else on it. Each run served all its 12.5 million inputs through 24 handovers, with no refusal.

| | Pause p95, ms | Control p95, ms | Latency p50, ms | Latency p99, ms | Hosts, µs an input |
|---|---|---|---|---|---|
| `3b93b6a9` | 22.4, 8.0, 9.9 | 33.2, 9.2, 10.5 | 28.5, 24.0, 24.4 | 55, 27, 28 | 128, 114, 118 |
| `2783c236` | 12.9, 12.5, 8.6 | 11.3, 11.3, 8.8 | 24.9, 24.7, 24.1 | 30, 29, 27 | 121, 120, 116 |

That shows neither a gain nor a loss. The first run of `3b93b6a9` was disturbed: its machine waited 401 s for cores, where the others waited 1 to 25 s.
The two quiet pairs disagree, and in each the worse run also had the slower turns, 13 µs against 10.4. The floor is 12.8 ms, so all six break the limit on the median. No change was timed by itself.
