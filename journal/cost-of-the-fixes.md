# What the fixes since `193c9407` cost

`statite run scenarios/farm.toml --duration 130s`, from release builds, in three alternating pairs on a quiet machine of 32 AMD EPYC cores.
Each run has 24 sessions, 24 handovers and 12,479,793 inputs. No client was refused.

| Commit | Pause p95, ms | Median above the floor, ms | Worst latency, ms | CPU for an input, µs |
|---|---|---|---|---|
| `193c9407` | 5.93, 6.32, 6.53 | 3.21, 2.94, 3.03 | 29, 25, 122 | 130, 118, 118 |
| `7cdd0859` | 7.30, 6.71, 7.20 | 3.20, 2.96, 3.00 | 34, 51, 23 | 122, 117, 118 |

The pause was longer in every pair, by 0.4 to 1.4 ms. Which fix does that has not been traced. The other figures are within the runs' spread.

The lab failed all six runs. It called the promise on pauses broken in each, although every p95 is under 10 ms. Its reason was not kept, but the scenario expects 60 handovers, which 130 s cannot give.
Two runs of each commit also exceeded the limit of 3 ms on the median, which is T13.

These runs have no faults, so they do not show what the fixes cost in availability. Each bug's file says that.
