# Stalls with no fault

In 300 s of the quiet farm one input had waited 1.5 s, and stalls had risen from 27 to between 47 and 126 for each session-hour.
**On a quiet machine, every stall of over 16 ms was one in which the shared disk answered nobody, not even a plain probe. The wait of 1.5 s did not come again, and is not explained.**
The log's cleaner turned out to ask more of the disk than its writer does, and now reads almost nothing.

## Method

    docs/results/stalls.py target/release/statite DIR scenarios/farm.toml --duration 300s --seed 7201

Beside the run, one process overwrites and syncs a sector every 2 ms, and another only sleeps. `perf` names the thread behind each large request and each discard.
The disk is virtual, with one queue and no forced writes. Its file system is ext4 with no journal, mounted with `discard`. So commits of a journal are no suspect here.

A stall is counted for each session that meets it. One stop of the disk in 130 s of the farm is therefore 27 for each session-hour, and the rise to 126 was from one such event to five at most.

## What the stalls are

This is `8c616b23` on a quiet machine of 32 cores, with the seed that had the long wait. The median was 17.0 ms, and the worst input 95. There were 774 stalls for each session-hour, and 26 seconds had an input 10 ms above the median. These are the worst 14. Times are in ms.

| Second | The worst input, above the median | The probe's worst sync | The sleeper's worst delay |
|---|---|---|---|
| 1, 212, 213, 283, 284, 285 | 45 to 78 | **32 to 39** | 1 |
| 209, 210 | 13 | 6 to 8 | 1 |
| 44, 73, 184, 199, 231, 232 | 12 to 16 | 1 to 4 | 2 at most |

- In the first row the cores ran and the disk did not. Nobody had queued a discard, and under 3 MB of large requests were queued around each such sync, which is about 3 ms of the disk's time.
- The last row is not the disk's, and was not traced.

On a busy machine, under a sky 1.7 times as fast, inputs were 40 to 70 ms late for half a minute while no sync of the probe's took over 11. One host was then in all 24 crews, so I suspect its live thread. The quiet run had no such spell.

**Freeing a file at once does stop this disk.** A program that cut 256 MiB off a file held another's sync for 54 ms, and slices of 512 KiB held it for 0.4 at p99. So 1.5 s would be 7 GB deleted at once.
The file pool frees in slices. Only a log's reserve of 32 MiB went all together, and it now goes a file at a time, with rests.

## One slow disk

Where each host has its own disk, one slow sync should not show, since any two voters commit. Two sessions of the farm had these `slow-disk` faults, on a busy machine whose seconds with no fault had worst inputs of 16 to 43 ms.

| Added to each sync | The worst input, ms, if it is the source's disk | A follower's |
|---|---|---|
| 80 ms, once | 16 | 21 |
| 400 ms, once | 29 | 38 |
| 30 ms, for 0.9 s | 22 | 25 |

So nothing was changed. A fence does wait for its own two disks, and an output for both stations'. On the farm all of those are one disk.

## What the cleaner asked of the disk

In that run fetched bases were 22.3 GB of writes. The cleaner wrote 11.7 and **read 14.4**, all in pieces of 256 KiB. Its reading begins only when hosts start to set, after about three minutes, so shorter runs never showed it.

The farm then ran at a sixteenth of its sizes and three times its speed, with a temporary patch that counted what each read was for. These are GB at full size, over the last 330 s of 510 s of sky, in one run each.

| | Read to check pooled files | Read to carry | Blanks written | Log written | Freed | Peak disk |
|---|---|---|---|---|---|---|
| Before | 17.4 | 7.1 | 4.2 | 24.9 | 14.9 | 28.2 |
| **A pooled segment is not read** | 0 | 7.1 | 4.2 | 24.9 | 14.9 | 28.2 |
| **And a log shrinks after five minutes, not one** | 0 | 0.1 | 7.2 | 23.2 | 15.2 | 27.9 |
| And the pool frees bases before segments. Not kept | 0 | 0.0 | 6.5 | 23.1 | 23.2 | 28.9 |

The first two rows are one run: the first counts the files that would have been read.

- **A pooled segment was read whole,** to see that it had its [stamps](one-sync.md). The log that gives it up knows that, and now says so in the file's name. Earlier releases parse the name as before.
  If a stamp rots in the pool, a frame that a power cut tears there is taken for damage, as in a spare.
- **Entries were carried on hosts that were setting.** A host's two sites set 100 s apart, so the log was shrunk for sessions that left 40 s later. [An earlier entry](carrying-less.md) had proposed the five minutes.
  The cost is 3 GB more of blanks, since those segments reach the pool later.
- What is still read to be carried is read with rests, unless the disk is short of room. That was not timed by itself.

The same 300 s then ran with those changes, on another quiet machine. Stations had come to sync less by then too.

| | The cleaner read, GB | It wrote | The worst input, ms | Stalls a session-hour | Control p99, ms | The probe's worst sync | Its syncs of over 5 ms |
|---|---|---|---|---|---|---|---|
| Before | 14.4 | 11.7 | 95 | 774 | 43 | 39 | 115 |
| After | 0.7 | 12.9 | 39.5 | 377 | 10.5 | 9.5 | 8 |

**The bytes are these changes' doing, and the tail may not be.** It is one run of each, and the stops of 35 ms were never tied to a request of ours. The median did not move, and nor did anything in a pair of 60 s.
In the second run a temporary patch also read the driver's count of requests. During the two longest syncs it held 10 to 12, and none completed, so those were inside the device.
Bases are now most of the bytes: 21.8 GB fetched and 11.7 saved.

## Hurrying a spare, which failed

The cleaner rests for four fifths of the time while it fills a spare. On a slow disk it falls behind, and the writer then fills new files itself, with a second sync for each 256 KiB. I expected that to be the fleet's slow syncs, and had the cleaner stop resting once the head was half full (`bd2ee74d`).

One log took 15 MB/s for 8 s, on an emulated disk with one queue and flushes of 0.5 ms. Each was run twice.

| The disk, MB/s | | Files that the writer grew | A write's p99, ms | Its worst |
|---|---|---|---|---|
| 400 | Rests | 1 | 2.3 | 4.9, 7.6 |
| | Hurries | 1 | 2.3 | 6.5, 7.7 |
| 150 | Rests | 1 | 3.8 | 7.1, 8.6 |
| | Hurries | 1 | 4.7, 5.0 | 18 |
| 80 | Rests | 26 | 10.0, 10.5 | 14 |
| | Hurries | 1 | 17.9 | 48, 51 |

A run of large requests costs more than a file that grows, so it was reverted (`a0eca803`).

## Warnings

At full size hosts logged 146,603 slow syncs and 54,391 slow rounds. Both now go through `sys/src/slowness.rs`, which logs the first at once, and then their number and the longest every 10 s.

## Left alone

- **The requests of a sync.** With 8 sessions, logs made 5,000 syncs a second and stations 3,700. [What each one costs](requests-of-a-sync.md) is as it was.
- **The pool's limit.** It frees 15 GB while as much is written into new files. A larger pool would save both, and take that much more disk. No stall was traced to its freeing.
- **Bases in preallocated files.** A piece and its sync took 0.38 ms, against 0.43 in a growing file and 0.31 in a used one.
- Reporting free pages to the hypervisor does not stop this disk. A sync took under 1 ms while 128 MiB were reported.
