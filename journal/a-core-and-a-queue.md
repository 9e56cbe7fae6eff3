# A core for the live thread, and a shorter queue at the disk

## The problem

[The last round](sharing-a-machine.md) left the farm at 13.0 ms and `source-loss.toml` between 10.4 and 20.6, and could not say whether any of its changes had helped: the machine drifts by a fifth between two runs.

So this time options were compared **within one run**. A temporary patch made every process switch between them by the wall clock, every 0.1 to 2 s, and kept a histogram of each step for each option. Drift then falls on all alike. Two cautions apply.
Slots of 2 s in a fixed order can line up with the sky, so the later trials drew them at random. And an option that puts work off is flattered, since another slot does that work. All figures are from one virtual machine with 32 Intel cores.

## A core of its own

I had blamed the farm's median on a live thread with too many sources. It was mostly that thread's waiting for a core, often behind the very thread that it had just woken to run a turn. This kernel packs threads onto few cores on purpose.

| `farm.toml`, slots of 2 s | Above the floor p50, ms | Worst of a second, less the median, p50 | Live threads waiting, in cores |
|---|---|---|---|
| 40 s: halves for live and background work | 3.20 | 5.9 | 0.69 |
| **Each live thread alone on a core** | 2.54 | 3.2 | 0.15 |
| 60 s, a faster minute: halves | 2.62 | 4.2 | 0.42 |
| A third for all live threads together | 2.47 | 3.7 | 0.15 |
| Each alone, with turns and replays kept apart too | 2.54 | 4.3 | 0.20 |
| **Each alone, and everything else anywhere else** | 2.40 | 3.9 | 0.18 |

The last is also the simplest. Under `source-loss.toml` a shared third left live threads waiting 0.43 cores, against 0.12.

Hosts on one machine must agree on who has which core. A claim is an abstract socket's name, which needs no file, no privilege and no cleaning up. In the first version (`0f28b59`) each thread moved itself, and threads that never asked, such as the
log's janitor, sat on claimed cores for up to 5 ms. Now one thread seats them all (`4de4206`, now `host/src/core_affinity`). It gives the core up by the machine's idle time. Threads' waiting, which the halves went by, is high on this kernel even with cores idle.

**What it costs.** A pinned thread cannot step aside. The kernel's `kdamond` takes some core for 4 to 10 ms twice a second, and favours lightly loaded ones, so it now often takes a live thread's. Neither remedy that I tried was worth committing:

- Moving away and keeping the old core empty as a decoy. The intruder followed within a second or two.
- A spare core that any live thread may flee to. Stalls over 6 ms were 0.25 a second with it and 0.37 without, on 30 events in all.

## The disk

Under `source-loss.toml` the tail was all in syncs that a client waits for. Each is a write, often a write of the inode, and a flush, after the same three for the frame before. Every one of those trips queues behind a piece of a base from each host that is receiving one.

| 110 s, random slots of 0.2 s | Such a sync: p50, p99, p99.9, ms | Pieces written, thousands |
|---|---|---|
| As it was | 0.60, 3.7, 7.4 | 49 |
| Frames may overtake after 1.2 ms | 0.64, 3.7, 6.0 | 51 |
| **And a base rests after a piece that queued** | 0.57, 2.5, 4.4 | 47 |
| Or at most two pieces at once on the machine, by a file lock | 0.64, 3.0, 5.2 | 53 |

Resting needs no agreement between hosts, and a frozen host cannot hold it up. A base that is down to its slack does not rest, since [slowing those once cost refusals](sharing-a-machine.md#what-failed).

### Frames that overtake

I expected this to halve the tail, since a batch would no longer wait for the frame before it. Started eagerly it gained nothing: with a new frame every 0.25 or 0.6 ms, each sync took 1.7 times as long, because the device was what was full. Only as a hedge does it help,
by about a fifth at p99.9 in each of two trials, for no processor time that I could measure.

**It was also unsafe, and was removed** (`cbb9e1a`, removed in `bcaf44b`). I had given each writer its own handle, since Linux reports a failed writeback to every handle. The audit pointed out that the log bypasses the cache, where a failed flush
may be reported to its caller alone. One writer's failure could then drop another's frame, which would be acknowledged. I had changed the tests' disk to match my belief, so they could not see it. Resting was never measured without overtaking.

Its test did find [a bug that lost data](log-store.md#a-torn-write-that-could-drop-the-whole-log).

### The long stalls

A small program that synced a log beside three bases switched other loads on and off every 5 s.

| Beside it | Mean sync, ms | Over 7 ms, in 15 s | Longest, ms |
|---|---|---|---|
| Nothing | 0.33 | 0 | 6.7 |
| Fresh memory being touched and freed | 0.31 | 0 | 6.1 |
| 22 cores spinning | 0.61 | 4 | 30.3 |
| Both | 0.62 | 2 | 13.4 |

So whatever serves this disk probably competes with the machine's own cores. But the lab's polling is not the cause: over a whole `source-loss.toml`, slots with and without it had 95 and 83 stalls of over 5 ms.

## A slow host's waits are not slower

A host of speed 0.5 slept for as long as a batch had taken by the clock, so a wait of 4 ms for a core became a stall of 8. That was an error of the emulation, and it now stretches processor time alone. **It is kinder to latency**, in every scenario with such hosts.

## When cores run out

`plane-pass.toml` fills the machine, and every round then costs a wait for a core as well as its work. A live thread that waits more than 0.8 of the time it runs now spreads its rounds out, by up to 1.2 ms (`host/src/live/cadence.rs`).
[With cores to spare that only adds latency](batching.md), so it closes them up again.

## What clients saw

The median is better on this machine, and **I cannot show that the pause is**. Both scenarios passed once, on a commit that has since been found unsafe, and neither passes on the last. Each cell is the only whole run of that commit.

| Commit | `farm.toml`: pause p95, control p95, above the floor p50, ms | `source-loss.toml`: the same |
|---|---|---|
| Before (`18ad9f3`, `e0b0e5f`) | 13.0, 12.1, 2.88 | 20.6, 11.1, 2.58 |
| `b1e9dab` | 9.5, 10.3, 2.08: passed | 9.7, 11.9, 2.26: passed |
| `82c6ca8` | 9.9, 10.1, 2.33: failed on p99.9 | Stopped in its second minute, to remove the overtaking |
| `bcaf44b` | 13.1, 9.9, 2.12 | 11.1, 11.6, 2.24 |

The control's p95 is about the limit itself, and a run's p95 is its sixth to eighth worst handover. So either scenario passes or fails by which seconds the machine's stalls fall in.

**On another kind of machine the pause was worse.** These are the first 55 s of `baseline.toml`, about 50 handovers, alternating on 32 AMD cores with nothing else on them.

| Seed | `18ad9f3`: pause p95, control p95, above the floor p50, ms; µs under load | `82c6ca8` |
|---|---|---|
| 71 | 6.0, 6.2, 2.47; 151 | 8.3, 7.7, 2.54; 156 |
| 72 | 6.2, 6.0, 2.53; 153 | 7.1, 6.6, 2.46; 155 |
| 73 | 7.9, 7.1, 2.65; 153 | 8.8, 7.0, 2.37; 153 |

All three pairs go the same way, by 0.8 to 2.3 ms. I have not found why. Turns and syncs again share cores with the threads that unpack bases, which the halves had prevented, and that is where I would look first.

## Wrong guesses

- **That the farm needed its sources spread, or several live threads.** With a core of its own, the median was 2.0 to 2.3 ms above the floor in every half minute, however the sources lay.
- **That clients should batch for 2 ms.** Live threads used 18% less, and the median did not move.
- **That the heap's huge pages stalled the live thread.** It has none.

The intruder was later dealt with by [a lookout](a-lookout.md).
