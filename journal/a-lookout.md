# A lookout for the live thread

## The problem

[A core of its own](a-core-and-a-queue.md) improved the farm's median and left its pause at 13.1 ms (`bcaf44b`). A pinned thread cannot step aside, and the kernel's `kdamond` takes some core for 4 to 16 ms twice a second. In 22 s of one trace, nine
stalls left an input over 12 ms above the floor while some live thread waited, and one did so because of the disk. I had tried twice to make room for the intruder, and concluded that the scenario passed or failed by chance. That was giving up too soon.

All figures are from one virtual machine with 32 Intel cores. Options were compared within one run, in slots of 0.2 to 2 s, unless a line says otherwise.

## The choice

Both earlier remedies left it to the scheduler to move the thread, and it does not. But a thread that is waiting for a core can be moved at once, by changing where it may run. So the usher now glances at a busy live thread every 0.8 ms.
If it wants to run and its processor clock has stopped, the usher puts it on the core that the usher is about to leave, and sends it home 15 ms later (now `host/src/core_affinity/stall_watchdog.rs`).

| `farm.toml`, separate short runs | A finished batch waits for the live thread, p99.99, ms | The same for a finished sync |
|---|---|---|
| Without, 100 s and 64 s, both on a slow machine | 5.5 to 6.2 | 10.5 to 11.4 |
| With, two runs of 90 s | 1.4 to 1.8 | 1.6 to 1.9 |

The machine's speed differed between those rows, so they overstate the gain. The whole runs below are the better evidence.

**It costs** about 0.025 of a core for each busy host: 1.5 µs an input in `cost.toml`, or about 3%, when it glanced every 0.7 ms. It stops when the machine has no room, as claims do.

It cannot help when the hypervisor has stopped the core. In 20 of 295 moves the call itself waited over 2.5 ms, since the thread counted as running.

With it, **the lab began to keep its emulator's threads off the cores that can be claimed**, which is kinder to latency.

I also counted work at a low priority as room, and **that was a mistake** (`3783a47`, removed in `f03329a`). The lab's checkers get two cores even on a full machine, so in `plane-pass.toml` all seven claims and every lookout stayed, and there were 170 refusals.

## What clients saw

Each cell is the only whole run of that commit.

| Pause p95, control p95, ms | `farm.toml` | `source-loss.toml` | `slow-successor.toml` | `faults.toml`, seed 1 |
|---|---|---|---|---|
| `bcaf44b` | 13.1, 9.9 | 11.1, 11.6 | 11.5, 10.7 | 13.4, 12.7 |
| `d226bc2` | 9.1, 8.1: passed | 8.6, 9.0: passed | 9.85, 8.5: passed | **15.3**, 13.4 |
| `f03329a` | 7.4, 6.7: passed | **12.5**, 11.4 | 9.7, 5.9: passed | |

At `f03329a` the machine had [0.58 of its speed](#the-machine-has-two-speeds) as `source-loss.toml` began. A first run of the farm was stopped after a few seconds, unread, because it had 0.63.

**The margin is thin.** Seven runs of 85 to 130 s of `source-loss.toml`, with the lookout, timing patches and other seeds, one of them on 24 cores, had 38 to 80 handovers each, and p95s of 8.4, 8.6, 9.1, 11.9, 13.3, 13.5 and 21.3 ms. Two of `slow-successor.toml` gave 9.97 and 10.6,
and one of those had a catch-up of 4.17 s. Expect either to fail on this machine about as often as not.

## What is left is the disk

In those runs most stalls of over 10 ms were the one disk completing nothing, for every host at once. Of sixteen gaps of over 5 ms in a minute's trace, eleven came while over 550 MB/s were being written, where the mean is about 450.

I guessed that the thread which serves the disk, outside this machine, waits behind whichever of our cores called it. A small program synced six logs beside 700 MB/s of bases and 22 busy cores, in slots of half a second.

| 17 s of each | Mean sync, ms | Over 3 ms | Over 5 ms |
|---|---|---|---|
| Writers on the busy cores, and the disk's interrupt core kept awake | 0.55 | 22 | 6 |
| Writers on idle cores | 0.73 | 31 | 10 |
| The interrupt core left to sleep | 0.65 | 30 | 9 |
| Both | 0.79 | 65 | 13 |
| As the first, with no core busy | 0.41 | 22 | 5 |
| As the first, overwriting the same 256 MiB | 0.33 | 9 | 5 |

So the guess was wrong. I concluded that nothing a host can arrange removes them, and [that was wrong too](a-scrapyard.md). Satellites would not share a disk.

## What failed

| Tried | Result |
|---|---|
| Watching the threads that run turns too (`54d2196`, removed in `f7ee1f4`) | They lost their core for over 2.5 ms only 28 times in 100 s, each time for one session. Their long batches were catching up after some other stall |
| Keeping the threads that unpack bases on five cores, and turns and syncs off those | A batch's p99.9 went from 1.13 to 0.82 ms. Syncs did not improve: 7.4 ms either way |
| Replay and bases at nice 8, or in the idle class | With 16 cores for the hosts, worst of a second p50 was 2.3 and 1.9 ms against 2.5, and p95 4.7 and 6.4 against 4.8. Neither can be undone without a privilege |
| Rounds at least 0.08, 0.14 or 0.22 ms apart | At best 5% less processor time, for 0.7 ms more latency. On a core of its own, a round's fixed cost is small |
| Bases in the disk's idle class | A sync's p99.9 went from 6.4 to 5.5 ms, with a tenth fewer pieces written. A starved piece can hold a lock that a log needs |

## The machine has two speeds

A loop of plain arithmetic on eleven cores ran 29 to 42% slower for minutes at a time, with nothing of ours running, and then recovered. Most likely other tenants had the other halves of the cores. At 29% the farm's hosts
needed 13.5 cores and not 10.5, its median was 3.4 to 3.9 ms above the floor, and its pause p95 14 to 23 ms. **The farm does not pass on that machine at such times**, with or without the lookout. So the results now say what that loop measured before each run.

## Where the cost is

With no compute an input costs about 24 µs in live threads, 8 in log writers, 7 in running turns and 4 in replay. Of the live threads' time, a third is in the kernel, a fifth in QUIC, a fifth in the protocol, and 5% in encoding.
The largest single item is sending packets, at 14%. I found nothing there that would save more than a few percent, and left it.
