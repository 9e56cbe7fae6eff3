*This is about commit `b38d524f`, which [was never released](../README.md).*

Fixed. **T8: successors were hot too late.** Promise 13 was missed 96 times in the fleet, 24 in `dense`, 25 in `slow-sky` and 9 to 11 in each plane
pass. It is still missed on a machine that is full, and the fleet has not been run again.

## How it showed
Found by the independent review of `171906a`.

In the runs of [the results](../../past-runs.md). Among slow hosts one successor took 55 s.

## Cause
Not traced in those runs. [T1](../../bugs/t1-jitter-starves-bases.md), [T2](../../bugs/t2-donors-flood-a-link.md) and [T6](t6-refused-for-good.md) each made bases late, and those machines were full.

## Fix
Since the fixes to those three, the 134 of draws 1000 to 1199 that have a load up to 1 have no late successor, and four of the case's five runs have none.
Successors are still late after the loss of a host ([T11](t11-repairs-crowd-a-link.md)). A copy that needs most of a core now [catches up by lines](../../catching-up-by-lines.md), which are not booked on links.

Bases now also cross the link of a host that is lost. In four seeds of draw 186 with thinner links that cut late successors from 39 to 14, and in draw 165 from 6 to 4.
Those 14 are in the two seeds in which a base is given up when it has nearly crossed.

## On real hosts
One run each on 32 cores with nothing else of ours on them, all cut short.

| Scenario | Build | Seed, seconds | Catching up p95, worst, s | Worst latency above the floor | Hosts passed over as too slow | Cores of hosts and lab |
|---|---|---|---|---|---|---|
| `slow-successor.toml` | As `b9ab5913` | 62000, 60 | 0.32, 0.32 | 21 ms | 0 | 18 |
| `large-states.toml`, its kill at 50 s | As `b9ab5913` | 62001, 120 | 0.45, 0.45 | 13 ms, and 0.58 s at the kill | 0 | 11 |
| `plane-pass.toml` | `b9ab5913` | 62010, 106 | Worst 2.4 | 2.3 s | 0 | 29 |
| `slow-sky.toml` | As `b9ab5913` | 62002, 110 | 7.3, 32 | 69 s | 113 | 29 |
| After [K370](../../bugs/k370-calibrated-hosts-too-slow.md), and other changes | `f67b0fed` | 62002, 70 | 10.6, 10.6 | 29 s | 25 | 27 |
| With half the sessions | `f67b0fed` | 62002, 110 | 0.71, 0.71 | 26 ms | 0 | 19 |

All 16 sessions compute 1.65 times as much as the 8, whose hosts took 14.3 cores. So they need about 23, beside the lab's 9, and got 18.6. A copy that needs 85% of a core falls behind as soon as it waits for one.

## Cost
None.

## Tests
`audit/cases/run successors_are_late` fails if any of five dry runs at planned loads under 1 has a successor that is not hot when it
is needed. At `171906a` draw 100 had 5, and draw 165 had 7. None has any now. `on_hosts_that_only_just_keep_up` demands that copies are hot within 1 s, and finds 4.4 s at `bf8c219`. `slow_learner_takes_lines` checks lines on real hosts. The runs above are too large for a test, and it is not known whether their late successors
have the same causes as these.

## Attacks
The audit's plan `stripes` kept every promise on real hosts, with one host killed. [T11](t11-repairs-crowd-a-link.md#attacks) has the runs with a relay down.
