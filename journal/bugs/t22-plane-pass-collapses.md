Open. **T22: a plane pass of 200 sessions refuses 17 to 148 of them, where `171906a` refused 0 to 8.** On a slower machine it collapsed, and 81 were never served again. No check of safety failed.

An independent review of `bf8c219` saw it in three pairs of three, in a scenario like `plane-pass.toml`. It is not traced. The log's second sync and the looser throttle are suspects, since full queues dropped many more packets.

## Runs with and without link priority
`plane-pass.toml` was cut to 122 s, with no fault, on two seeds. No run had a refusal, so the collapse was not reproduced. Each filled a machine of 32 cores, and failed the check of a complete record.

| Build | Pause p95, ms |
|---|---|
| `befd53dd` | 97, 138 |
| Pieces beside QUIC and the new live path, without priority | 150, 151 |
| The same with `link_priority` | 98, 71 |

The longer pause without priority is not explained. One run with priority still dropped 9 MiB of live traffic.

## Test
`a_silent_voter_is_waited_for_longer_while_every_host_is_late` passes with [the rules for a late crew](../not-collapsing.md). It shows one of the three timeouts to which commit `b38d524f` traced the collapse, and not the collapse itself, which needs 30 cores.

## An attempt
A source kept a mean, over 4 s, of how late its quickest voter answered, and waited 20 times the excess over 40 ms before it gave a follower up. That story then passed, and so did the others.
It was not kept, since it was not run on a saturated machine, and does nothing about the elections, which need a lease that stretches.

## At `b21491ba`
[Three pairs](../speed-against-58693543.md#the-plane-pass) had no refusal, and paused for 65, 63 and 280 ms at p95, where `58693543` had 63, 47 and 76.
In the last, 35 sessions left as too slow within the pass. Three of ten runs since [one judge decides on moves](../one-judge-of-moves.md) had such a burst, and none of four of `58693543`. **It may be a regression, and is not traced.**
The first thing to find is whether those moves cause the wait or only follow a stall: compare the latency of one host's sessions in the second before they leave with that in the second after.

## At `db4fd50d`
Three runs of 125 s, through one pass, had no refusal, where `3b93b6a9` had 6, 6 and none. They [paused for 78 to 99 ms at p95](../where-the-time-goes.md#against-3b93b6a9). The scenario has not been run whole.

## The bursts of moves
Those are fixed. The limping rule took a live thread's own long rounds for stalls, and all of a host's sessions left as the spell ended. The wait was mostly the spell's, and counted as their pause.
[Short waits must now last for 3 s](../moves-at-the-limits.md), and sessions then leave one by one. The story is `a_source_that_is_swamped_for_a_moment_stays`.
One run since had no such move, and paused for 77 ms at p95. That is still far above the limit of 10, so the bug stays open.
