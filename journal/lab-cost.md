# What the lab itself costs

The lab has one relay thread and one load thread for every 12,000 client batches a second, which for the farm is four polling threads in place of ten. A relay that polls has [three on the farm](relay-threads.md).
The thread that keeps the disk's core awake now does the checking, instead of spinning.

## The problem

On `farm.toml` the lab took 12 cores, more than the hosts that it measured. Eleven of them polled: six for the relay, four for the load and one on the disk's core. In a fleet nothing polls,
but the lab shares the hosts' machines. Nothing said how much of this was work, so the report now has `lab.threads`: each kind of thread's processor time, the part of it that was not polling in vain, and the busiest thread's share.

Except in [the comparison at full size](#at-full-size), all figures here are from half the farm (12 sessions of 16 MiB, 48,000 inputs/s) for 12 to 14 s, on a 32-core AMD virtual machine with a load average of 50 to 110. It has no instruction counters.
**So they show where the work is, and nothing about punctuality.** Hosts also batch more on a busy machine, so a quiet one has more packets to relay.

## Where the work is

From `perf`, with one sleeping thread for the relay and one for the load:

| | µs per input | Of which |
|---|---|---|
| Checkers | 13.0 | 8.5 is the app itself, in the reference run. 1.0 is in the kernel, nearly all yielding |
| Load | 5.3 | 1.3 sending, 0.5 waiting, 0.6 in the allocator. No other function has 3% |
| Relay | 4.4 | 2.1 sending, 0.6 receiving, 0.6 sleeping. All its own code is under 1 |

That is 1.1 cores, so the whole farm has little over two cores of work. The rest was polling, or in a fleet, waking up:

| Sleeping threads: relay, load | Relay, µs per input | Load |
|---|---|---|
| 4, 2 | 11.7 | 10.7 |
| 1, 1 | 4.4 | 5.3 |
| Side by side at another time: 6, 2 | 8.1 | 6.5 |
| and 2, 1 | 5.6 | 5.0 |

A thread with few packets sleeps and wakes for each. One with many finds the next already there.

## What was kept

**Fewer threads, counted by batches.** A client sends one batch a millisecond however many inputs are in it, and packets follow batches. With 12,000 batches a second, one polling relay thread
worked for 0.32 of a core and one load thread for 0.29. A packet once cost [12 µs on another machine](link-emulation.md#a-wrong-guess-the-cost-of-a-packet) and costs 4.6 here, so look at `busiest` on a slow one.

**A sleeping relay gets twice as many**, up to a quarter of the cores or two. At a load average near 300, one relay thread got 0.08 of a core and its median packet was 42 ms late, while six beside it were 1 ms late.
The scheduler shares a crowded machine out by thread. Two threads were also later than six at a load average of 90 (p99 of 43 ms against 8), so `lab.live_threads` is worth raising on a machine with no idle core.

**The disk's core checks.** [That core must not sleep](sharing-a-machine.md), and the checkers need about one core. Its thread takes a session's events after 10 ms, and the session's own thread after 20, so whatever
the core cannot manage is done as before. It yields after every turn of a reference run, holding no lock. It did 0.53 cores of checking, and left 0.14 to the others. Whether a turn of 10 µs on that core delays syncs is not measured.

**A packet's delivery is scheduled when it enters its last queue.** Its time of arrival is known by then. That saves a step for each packet, and a wake-up wherever the link has a backlog. It was not measured by itself.

## At full size

In [three alternating pairs](past-runs.md#before-and-after-cells) on the farm, the lab went from 12.5, 12.5 and 13.1 cores to 5.8, 6.3 and 6.4, which is 0.46, 0.51 and 0.48 times. On `cost.toml` it went from 11.4 to 4.9.

The load is a little less punctual. In undisturbed runs its lateness at p99 went from 0.04 ms to 0.06 or 0.07, and at p99.9 from 0.08 or 0.09 to between 0.14 and 0.24. The emulator's p99 was 0.04 to 0.26 ms before, and 0.05 to 0.10 after.
With the 48 sessions of `dense.toml` the lab took 11.6 cores, so its cost for each session is the same.

## What failed

**One buffer for payloads.** The allocator was the load thread's top function, stalled on its free lists, and I blamed payloads that checkers free on another core. So I cut inputs from blocks, and copied all payloads into one buffer for the checker.
In three pairs of runs side by side, load went from 0.26, 0.21 and 0.23 cores to 0.28, 0.18 and 0.25, and the stall stayed. Checkers went from 0.64, 0.62 and 0.74 to 0.61, 0.53 and 0.70, but most of that was also seen in the app's own time, which the change cannot touch. It was removed.

## Not built

- **`sendmmsg`.** Entering the kernel is under a tenth of a send. The rest is the path of each packet, which a batch does not shorten. Receiving already uses `recvmmsg`, trains already use segmentation offload, and routes are already cached by each thread.
- **Reading sockets less often.** A link charges only the wait that remains when the relay gets to a packet, so queues would be less exact.
- **A cheaper reference run.** It is the same module on the same inputs, and that is the check.
