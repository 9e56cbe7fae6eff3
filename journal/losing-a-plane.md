# Should a crew survive the loss of a plane?

**By default it does not. Spreading crews over three planes saves every session of a lost plane, but makes a third of all hops far, and the pause comes first.**

## The problem

`plane-lost.toml` kills all 50 hosts of one plane, with their disks. In its dry run 5 of 32 sessions are refused for good, because 93% of crews have two voters in one plane.
No crew has all three there, so one disk is left. But it may lack the last commits, and a recovery needs every voter's answer or revocation ([R553](unreleased/bugs/r553-station-forgets-a-grant.md)). So those sessions wait for an operator.

## What spreading costs

Only the price of two members in one plane was changed (`cost::shared_plane`). These are forecasts of `fleet.toml` for ten minutes, with 600 sessions and `link_priority`, on one seed.

| Price | Crews in three planes | In one | Hops under 8 ms | Pause from light, p95, ms | Bases for each hop | Logs' share of the fullest link |
|---|---|---|---|---|---|---|
| **1.5, the default** | 6.6% | 0 | 99.7% | 3.1 | 1.76 | 45% |
| 9, `spread_planes` | 52% | 0 | 96.3% | 3.8 | 2.09 | 73% |
| 15 | 75% | 0.4% | 80.7% | 6.0 | 2.19 | 66% |
| 40 | 95% | 0.4% | 66.8% | 6.6 | 2.26 | 71% |
| 300 | 96% | 0.5% | 66.3% | 6.6 | 2.26 | 71% |

Dry runs of `plane-lost.toml`, one each:

| Price | Refused for good | Bases | Live and bulk MB, over all links |
|---|---|---|---|
| 1.5 | 5 | 58 | 13,300 and 7,700, before the stations had their link |
| 15 | 0 | 81 | 15,900 and 16,400 |
| 300 | 0 | 78 | 15,800 and 15,500 |

The first row serves five sessions fewer for 90 s, so it understates its bytes.

## The choice

A price that protects nearly every crew doubles the light's share of the pause, to 6.6 ms of the promised 10, and the fence adds about 2. Logs alone then fill 71% of a link at 600 sessions, so the fleet could not grow by half.
Every session would pay that at each handover, against a fault that destroys 50 satellites at once. A plane that is withdrawn with notice costs no refusal, and one that comes back with its disks needs no operator.

`spread_planes` stays at 9. Higher prices put 0.4% of crews in a single plane, which is worse than two. That was not traced.

## Not built

The shortest hops are within a plane, and a successor votes for half of each stay. It could instead stay a learner until its fence, with both other voters in other planes.
That keeps the hops short, and needs a fourth copy and a third log for half of the time. Logs are what fills the links, so by estimate it costs a quarter of the fleet's capacity.
