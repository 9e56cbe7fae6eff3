*This is about commit `b38d524f`, which [was never released](README.md).*

# What a pause is made of, beyond its hop

Three changes to the fence were built. Two of them shortened the silence between the two hosts by about 0.4 ms.
**None measurably shortened the pause, and all were removed.** It is 5.5 ms at the median and about 7 at p95, where the hop is 3.6 and the target for p95 is 6.

## The problem

Even two sessions by themselves paused for 5.9 ms at the median, so load was not the cause. Probes in a release build followed two handovers on a busy machine. They slow what they measure, so these times are too long.

| Step | ms |
|---|---|
| The source reports two notices, each with a line in its log, before the fence leaves | 0.3 |
| The successor reports one, and asks its planner | 0.3 to 0.5 |
| It sends its first appends, has its copy replay the term's empty entry, and emits only in the next round | 0.7 to 0.9 |

Clients also went on sending to the old source for about nine ticks. Each of those was forwarded over the hop, and the pause is the worst of them.

## Three changes

1. **The log lines go to another thread** (`dad80a0b`). The lab and the operators' feed are still told at once, since a fault can be aimed at the instant of a notice.
2. **The pipeline opens when the copy is at the fence** (`5ef586bf`). The empty entry changes nothing, and the first batch queues behind it. A log that is not confirmed opens as before.
3. **Clients send the successor copies of their inputs,** from one round trip before the fence (`7622d028`).

Each run is `farm.toml` for 14 s with `sky.speedup=10` and states of 8 MiB, which gives 24 handovers. The variants alternated on 32 quiet cores, with seeds 71050 to 71052. The *gap* is from the old host's last output to the new one's first.

| ms | Gap p50 | Pause p50 | Pause p95 |
|---|---|---|---|
| Before | 5.75, 5.46, 5.47 | 5.53, 5.49, 5.83 | 8.5, 6.2, 7.3 |
| 1 and 2 | 4.97, 5.21, 5.20 | 5.58, 5.59, 5.50 | 6.6, 6.7, 7.1 |
| All three | 5.38, 5.23, 5.17 | 6.00, 5.41, 5.40 | 8.4, 6.7, 6.8 |
| 2 and 3, one run | 5.14 | 5.61 | 7.4 |

So the second change probably gives most of the gain. One run without it was disturbed, and paused for 10.3 ms.

The first two may be worth taking up again, the more so since [a notice can wait milliseconds](../the-apps-half.md#the-slowest-inputs). They passed the protocol's stories, but were never put through the simulator's seeds to the end, or the fault cases.
Two of the host's tests timed out with them on an overloaded machine, and passed by themselves.

The third was also tried by itself, in three pairs of 22 s on another machine. Pause p50 was 6.8, 6.3 and 5.8 ms without it, and 6.2, 6.9 and 6.0 with. At p95 it was 9.8, 9.1 and 8.3, against 8.1, 8.2 and 8.9.

## A wrong guess

I expected the copies to save a millisecond, since only one tick would then wait for the whole hop. They saved nothing that could be measured, and cost two messages and some of the ground link.
The likely reason is that the successor cannot lead until it has synced the last entries, and by then the forwarded inputs have come anyway.

By estimate, the median pause with all three changes is:

| | ms |
|---|---|
| The hop, with its jitter | 3.75 |
| The tick's earliest input, which has waited longer than the median one | 0.5 |
| The successor's sync of the last entries, and its first round | 0.9 |
| A first batch of several ticks, on cold caches | 0.4 |

The worst input of an ordinary second is already 3.4 to 4.7 ms late at p95, so 6 ms leaves little room for chance.

## What to try next

The successor could emit what is already on two disks, and run the copies, while its last sync is under way. That might save 0.7 ms, and would make the copies pay.
But it changes the rule that [a successor syncs before it leads](../fence.md), which the Raft library asserts too. It needs the model first.
