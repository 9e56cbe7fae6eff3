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
