*This is about commit `b38d524f`, which [was never released](../README.md).*

Open. **T555: the farm's pause and tail were worse than the release's in all three of the latest pairs.** The cause has not been found.

These are alternating runs on 32 quiet cores, with seeds 76100 to 76102. No run had over 3 s stolen. Every input was served, with no refusal. The farm ran for 150 s, with only 24 handovers, so its p95 is the second worst. `cost.toml` ran for 30 s.

| | `bf8c219` | `f3da61e5` |
|---|---|---|
| The farm's pause p50, ms | 5.3, 5.3, 5.6 | 6.3, 5.4, 7.4 |
| Its pause p95 | 7.5, 6.8, 7.2 | **18.7**, 7.0, **10.2** |
| Its longest pause | 8.2, 8.4, 9.0 | 18.9, 7.4, 102 |
| Its control p95 | 4.6, 4.8, 5.1 | 9.4, 4.3, 9.1 |
| Its control p99 | 7.6, 6.7, 7.7 | 19, 94, 36 |
| Its stalls for each session-hour | 55, 32, 91 | 782, 29, 869 |
| Its median above the floor | 3.29, 3.18, 3.29 | 2.96, 2.92, 3.01 |
| Its hosts, µs an input under load | 118, 115, 117 | 91, 89, 89 |
| Its hosts and lab, cores | 21.5, 21.1, 21.3 | 14.4, 14.3, 14.2 |
| `cost.toml`'s hosts, µs an input under load | 72, 73, 72 | 47, 48, 47 |

So the farm costs 0.77 times as much, and `cost.toml` 0.66 times.

The control rose with the pause, so these are stalls and not the fence. [The pairs of `7a2ed8bb`](../../whole-ticks.md#against-the-release), on another machine, paused for 10.4, 7.0 and 7.1 ms, with a control of 4.6 in the worst.
Either a later change brought the stalls in, or the new live path suffers more than the old on some machines.

One more run, on a third machine, had 957 stalls for each session-hour, with syncs of up to 24 ms and rounds of up to 23. Its slowest catch-up took 0.62 s, so [hurried replay](t552-slow-base-makes-a-late-successor.md) never began.
The next step is pairs against `1e88d525`. The test is `farm.toml`, which needs a quiet machine.
