# A lookout for the live thread

## The problem

[A core of its own](a-core-and-a-queue.md) improved the farm's median and left its pause at 13.1 ms (`bcaf44b`). A pinned thread cannot step aside, and the kernel's `kdamond` takes some core for 4 to 16 ms twice a second. In one trace of 22 s, five
seconds had a stall of over 12 ms because a source's live thread was waiting, and two because of the disk. I had tried twice to make room for the intruder, and concluded that the scenario passed or failed by chance. That was giving up too soon.

All figures are from one virtual machine with 32 Intel cores. Options were compared within one run, in slots of 0.2 to 2 s, unless a line says otherwise.

## The choice

Both earlier remedies left it to the scheduler to move the thread, and it does not. But a thread that is waiting for a core can be moved at once, by changing where it may run. So the usher now glances at a busy live thread every 0.8 ms.
If it wants to run and its processor clock has stopped, the usher puts it on the core that the usher is about to leave, and sends it home 15 ms later (`host/src/usher/lookout.rs`).

| `farm.toml`, separate short runs | A finished batch waits for the live thread, p99.99, ms | The same for a finished sync |
|---|---|---|
| Without, 100 s and 64 s, both on a slow machine | 5.5, 5.5 to 6.2 | 10.5, 10.5 to 11.4 |
| With, 90 s and 90 s | 1.5 to 1.8, 1.4 to 1.6 | 1.7 to 1.9, 1.6 to 1.7 |

The machine's speed differed between those rows, so they overstate the gain. The whole runs below are the better evidence.

**It costs** about 0.025 of a core for each busy host: 1.5 µs an input on the farm, or 3% of the cost with no compute. It stops when the machine has no room, as claims do.

It cannot help when the hypervisor has stopped the core. In 20 of 295 moves the call itself waited over 2.5 ms, since the thread counted as running.

## What failed

| Tried | Result |
|---|---|
| Watching the threads that run turns too (`54d2196`, removed in `f7ee1f4`) | They lost their core for over 2.5 ms only 28 times in 100 s, each time for one session. Their long batches were catching up after some other stall |
| Keeping the threads that unpack bases on five cores, and turns and syncs off those | A batch's p99.9 went from 1.13 to 0.82 ms. Syncs did not improve: 7.4 ms either way |
| Replay and bases at nice 8, or in the idle class | With 16 cores for the hosts, worst of a second p50 was 2.3 and 1.9 ms against 2.5, and p95 4.7 and 6.4 against 4.8. Neither can be undone without a privilege |
| Rounds at least 0.08, 0.14 or 0.22 ms apart | At best 5% less processor time, for 0.7 ms more latency. On a core of its own, a round's fixed cost is small |
| Bases in the disk's idle class | A sync's p99.9 went from 6.4 to 5.5 ms, with a tenth fewer pieces written. A starved piece can hold a lock that a log needs |

## The machine has two speeds

A loop of plain arithmetic on eleven cores ran 29% slower for some minutes, with nothing of ours running, and then recovered. Most likely other tenants had the other halves of the cores. In those minutes the farm's hosts
needed 13.5 cores and not 10.5, its median was 3.4 to 3.9 ms above the floor, and its pause p95 14 to 23 ms. **The farm does not pass on that machine at such times**, with or without the lookout. So the results now say what that loop measured before each run.

## Where the cost is

With no compute an input costs about 24 µs in live threads, 8 in log writers, 7 in running turns and 4 in replay. Of the live threads' time, a third is in the kernel, a fifth in QUIC, a fifth in the protocol, and 5% in encoding.
The largest single item is sending packets, at 14%. I found nothing there that would save more than a few percent, and left it.
