# Two prompt followers

A source sends each entry at once to both of its voters, if they are about equally near, and both sync it at once. Sending to only one saved 4% of the farm's processor time, and doubled its usual stall.

## The problem

After [the work on cost](cost-per-input.md), the farm's pause p95 had gone from 5.9 to 11.5 ms, and the median of its control from 2.1 to 5.9. Four changes could have done it: the single prompt follower, io_uring,
[shorter logs](disk-per-copy.md) and [fewer threads in the lab](lab-cost.md).

## Options

One run each of `farm.toml` for 100 s, with seed 1 and 24 handovers, in this order on one idle machine with 32 AMD cores. All but the first are one build, switched by a temporary patch and by settings.
Times are in ms. A control is the worst stall of a second in which nothing moves, and a run has about 1,400.

| | Pause p50, p95 | Control p50, p95 | Above the floor p50, p99 | µs per input |
|---|---|---|---|---|
| Before that work, `9228d0c` | 5.2, 6.7 | 2.9, 5.5 | 2.70, 4.6 | 127.0 |
| One prompt follower, `2eff337` | 5.7, 8.1 | 4.5, 8.1 | 2.59, 5.3 | 106.4 |
| **Both prompt** | 5.1, 6.4 | **2.1**, 5.5 | 2.46, 3.9 | 110.5 |
| The second gets a batch every 1.5 ms, and syncs it at once | 5.3, 6.0 | 2.7, 5.7 | 2.61, 4.3 | 109.5 |
| Both prompt, and the lab's ten polling threads | 5.2, 7.4 | 2.3, 5.1 | 2.63, 4.2 | 116.0 |
| Both prompt, and no io_uring | 5.4, 6.0 | 2.1, 5.0 | 2.59, 4.1 | 122.4 |
| Both prompt, and no limit on logs or on the pool of files | 5.1, 6.3 | 2.2, 5.0 | 2.48, 3.9 | 110.4 |

The single follower accounts for all of the loss, and undoing any of the other three gains nothing more. The last row says little, since few bases are saved in 100 s.

Short batches for the second follower save 1%, which is not worth a third rate of sending. `prompt_within = "0s"` gives one prompt follower again, for hosts that are short of cores.

## Why hurrying the second follower failed

The source used to turn to the second follower once a commit was 3 ms late. But it can see that only after a round trip, and the second follower's answer takes another: 7.2 ms on the farm. So hurrying could shorten only stalls of over 10 ms,
and those were already cut to about 8 by the second follower's 5 ms of gathering and 3 ms of waiting to sync. Once bases were being written, the worst input of a typical second was 8.0 to 8.3 ms above the median. The mechanism is gone.

## Wrong guesses

**This had been found once already**, with [nearly the same figures](batching.md#wrong-guesses). It was missed the second time because the trials lasted 25 s. The disk is quiet until bases begin to move, and the stalls reach their full length only after 50 s.
