# Where the rest of the pause came from

## The problem

The fence costs one hop, 3.6 ms. Yet the farm's pause p95 was 14.1 ms, and its control, the same figure with no handover
near, was 15.1 (`c96718f`). A pause is the worst of 4,000 inputs, so whatever stalls a host for 5 ms once in ten seconds sets the
95th percentile. The work was to find those stalls, and each had a different cause.

Unless it says otherwise, figures are from one virtual machine with 32 Intel cores and a disk that syncs in 0.1 ms, and each is
a single short run. That is enough to see a cause appear or vanish in a trace, but not to rank two tails.

## 1. Waiting for the scheduler's tick

A trace of the scheduler showed the threads on a client's path waiting over 1 ms for a core in 0.5 to 1% of their wake-ups, and
often for just 4 ms, on a machine that was half idle. They waited behind replay, and behind the lab's checkers. Short slices
had been meant to prevent that. But a thread that has lately had more than its share may not preempt on waking, and Linux
then looks again only at its next tick.

`farm.toml` for 16 s. Waiting is the time spent runnable, summed over the live threads, the log writers and the threads that run turns.

| Checkers | Replay | Waiting, in cores | Control p50, p95, ms |
|---|---|---|---|
| Nice 15 | Long slices | 2.45 | 3.7, 8.1 |
| `SCHED_IDLE` | Long slices | 1.64 | 3.8, 10.1 |
| `SCHED_IDLE` | **Yields after each entry** | 0.91 | 3.2, 7.2 |
| `SCHED_IDLE` | Yields, with short slices | 1.07 | 3.5, 9.8 |
| `SCHED_IDLE` | `SCHED_IDLE` | 0.98 | 3.5, 6.2 |

I expected `SCHED_IDLE` to end the matter. The next trace had an idle-class checker holding a core for milliseconds against a live thread,
for the same reason as before. It would also starve replay on a full machine, which [had already cost us refusals](host-threads.md). So all
background work, checkers included, keeps its priority and yields every 0.1 ms (`give_way`). What is left in traces is single
steps that cannot be split, mostly on the thread that unpacks a base into fresh memory.

## 2. The allocator

Rounds of the live thread sometimes took 8 to 24 ms, with one packet to handle, in no particular phase, and nearly all of it on the
processor. I blamed a log's cache being freed in one go, and fixed that, and they stayed. It was mimalloc, which returns free memory to the
system on whichever thread next allocates. With that turned off, no round in 70 s used over 3.2 ms of processor time, but memory rose from 3.76 to 4.01 times the state. It is
now done by a thread of its own (now `sys/src/heap.rs`).

## 3. Bases on the log's disk

After a kill, syncs on *every* host took 20 to 80 ms. Two things were behind that.

- **The lab's own wipe** freed gigabytes at once on the disk that all hosts share. No satellite's loss does that to another. The directory now
  vanishes at once and its space comes back slowly.
- **Pieces of bases piled up.** A host paced them by the clock, so when the disk slowed, every transfer had one waiting, and each of a sync's three
  or four trips to the device queued behind them all. A host now has one piece outstanding. Bases are also always packed, which is 29% fewer bytes.

| `source-loss.toml`, 90 or 95 s | Pause p95 | Control p95 | Above the floor, p99.9 |
|---|---|---|---|
| Before | 12.1 | 24.6 | 55.7 |
| With yielding and the slow wipe | 30.0 | 15.3 | 14.1 |
| And one packed piece at a time | 8.7 | 10.6 | 8.9 |

I had expected to have to recycle base files, to spare the disk its discards. A small program that syncs five logs beside 750 MB/s of bases had a p99.9 of
2.0 ms with fresh files and 1.1 ms with reused ones. That is too little for a scheme in which the host that frees a file is seldom the one that needs one.

## 4. The fence itself

The source used to stop, sync, and then fence, and the successor then synced the last entry too. Now the source syncs eagerly and
keeps running until an instant at which its log happens to be synced, for 40 ms at most. The fence's conditions are unchanged.
In `baseline.toml` for 40 s, alternating, pause p50 was 5.71 and 5.90 ms before, and 5.30 and 5.20 after. Every one of the last run's stops took no time at all.

**A failure.** An input waits up to 1 ms at the client to be batched, so I had the source warn its clients of a fence, and had them send unbatched for 50 ms.
That should have been worth half a millisecond. Pause p50 was 4.81 and 4.69 ms without, and 4.79 and 4.89 with. I do not know why, and it was not kept.

## 5. Cores that stop

A new trace counted each wait of over 1 ms on a client's path, and what held the core. In 6 s of `crowded.toml` there were about 150, and 98 were behind the thread that unpacks a base. A profile put
nearly all of that thread in `clear_page_erms`, which works out at about 2.5 ms for each huge page. Most likely the hypervisor was supplying the page, so that the core was simply gone, and yielding cannot help.

So hosts were made to do such work on a third of their cores and serve clients on the rest, and a donor to cut into its last cut's memory (`dea7524`). The same trace then had 35 waits, none of them behind a base.
The lab also leaves the disk's interrupt core empty (`5e3df2e`), which took syncs of over 10 ms from 41 to 6 in one pair of runs.

`crowded.toml` for 60 s on another machine, alternating. The first three runs had busy neighbours, and lost 44 to 139 core-seconds to them.

| | Pause p95, ms | Control p95, ms | Above the floor p50, ms | Memory, in states |
|---|---|---|---|---|
| `62cc51f`, before | 16.2, 15.8, 24.1 | 12.9, 13.3, 19.6 | 4.4, 3.7, 3.3 | 3.8 |
| `dea7524` | 15.3, 9.8, 10.8 | 13.3, 11.6, 10.3 | 5.0, 2.9, 2.8 | 4.2 |

That is one quiet run of the old code against two of the new, and I took it for a gain. But on the development machine clients saw no change, for the next reason; `baseline.toml` showed none either;
and `plane-pass.toml`, which nearly fills the machine, went from 120 refusals to 220, with slow rounds of the live thread in every second. **The division of cores was removed in `3370623`.** The reuse of cuts stays.

The first 95 s of `plane-pass.toml`, alternating on that machine, bore that out. The first run had busy neighbours.

| | Pause p95, ms | Above the floor p99.9, ms | Refusals | Longest catch-up, s |
|---|---|---|---|---|
| Cores divided (`1b5a53f`) | 549, 115, 87 | 22,938, 316, 127 | 58, 0, 0 | 13, 6, 7 |
| Not divided (`3370623`) | 65, 28, 43 | 1,439, 62, 64 | 0, 0, 0 | 20, 12, 32 |

It may be a real trade, though. On a half-idle machine, `source-loss.toml` paused 10.3 ms with the division and 12.3 without, and the farm 10.5 and 11.0, with medians over a millisecond apart. Those are single runs an hour apart, and
the machine seems to have grown slower in between. A division that gives way under load might have both.

## 6. Overwriting files: a failure

With the scheduler out of the way, the control's median was still 4.5 ms, and its spikes hit every session in the same millisecond. A trace of the block layer showed the device itself completing nothing
for 3 to 5 ms, once a second by the clock. No program can help that. But the longer stalls seemed to follow retirements, and several ended with a discard. A small program that synced six logs beside 900 MB/s of bases had a p99.9 of 2.2 ms
with fresh files and 1.0 with reused ones. So this time I built it: bases and segments were kept for five minutes and overwritten (`69f79d4`).

| `source-loss.toml` | Seconds with a sync over 10 ms | The longest, ms | Pause p95, ms |
|---|---|---|---|
| Freeing files (`b10b69a`) | 24 | 87, 54, 46 | 11.4 |
| Overwriting them (`69f79d4`) | 28 | 134, 124, 112 | 12.1 |

It gained nothing and held on to gigabytes, so it was removed in `417565d`. ([It came back](a-scrapyard.md), once files passed between hosts.) I still do not know what causes the long stalls. That small program never met one of over 15 ms in 90 s.

## What was left

The disk under all hosts still stalled for 10 to 100 ms now and then. An acknowledgement needs a second disk, and here every second disk is the same one. [The next round](sharing-a-machine.md) found that the stall
of each second was not the disk's at all, and brought back a division of the cores that gives way.
