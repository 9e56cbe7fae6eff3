# What a sync asks of the disk

In the lab all processes share one disk, and a log's sync and a station's take 2.5 ms of the median where 0.65 would do. The aim was one write for each sync, with no metadata. **That was not reached.**
The logs already make one write. What is left is either the file system's own, or protects against damage.

## The requests

Three sessions of `farm.toml` ran under a sky five times as fast, and `perf` counted requests for 20 s. The file system is ext4 with no journal, and the disk has no forced writes.

| A second | Writes | Writes of metadata | Flushes |
|---|---|---|---|
| Stations | 4,722 | 1,046 | 2,368 |
| Logs | 2,632 | 1,253 | 2,626 |
| Bases, in pieces of 256 KiB | 178 | 336 | 179 |
| Blanks for new segments | 207 | 36 | 33 |

**I had expected the metadata to come from files that grow.** Only the bases' does. Segments and stations' files are written in advance.
The rest is the time of the last change, which a write sets once in each of the kernel's 4 ms ticks: 1,046 is 250 for each of four stations. With a journal, `fdatasync` skips that. Without one it writes the inode, between the data and the flush.

## Options

| For | Option | Verdict |
|---|---|---|
| The inode | Write without changing the time | Linux gives a program no way. A mapped file changes it too. It is a matter of how the disk is mounted, and a journal or `lazytime` should avoid it. Neither was tried |
| | Write directly, and flush by syncing another file | Rejected. It would be durable only on file systems that overwrite in place, and nothing promises it even there |
| A station's second write, which is its header | Write it less often | Rejected. The header says how much was synced, so it is what tells a damaged last page from a torn one. That page holds about ten syncs |
| | Put that length among the frames | Rejected. The damage that takes the frames would take it too |
| | A stamp in each page, [as in the log](one-sync.md) | Not built. A page that the disk gave back as it was before would pass for one that was never written. The log accepts that only because the stations' marks catch it |
| Bases | Sync every 2 MiB | [It gained nothing](bases-and-the-tail.md#syncing-each-piece) when it was tried |
| The writer's sleeps | `io_uring` | Not built. Two thirds of the writer's time is in the kernel, most of it telling the virtual disk of a request and being woken. A ring would still make both requests, one after the other |

**An upper bound was measured before giving up.** A build that never wrote the header, which is unsafe, and synced bases every 2 MiB, ran `cost.toml` for 15 s in two alternating pairs on 32 quiet cores.

| | Writes a second | Median above the floor, ms | p99.9 | Control p95 | µs an input |
|---|---|---|---|---|---|
| As it is | 32,000 | 4.47, 4.55 | 8.7, 9.7 | 7.3, 12.7 | 58, 59 |
| With neither | 27,000 | 4.32, 4.15 | 8.3, 7.8 | 6.7, 6.6 | 57, 56 |

Flushes rose to fill the gap, since a thread that finishes sooner syncs again. So a new format for stations could gain about 0.3 ms, and only on a disk that is shared and full of requests.

What can fall is the number of syncs, which is [the live thread's to decide](whole-ticks.md).

## The log's writer

These came back from `b38d524f`, and were not timed again by themselves.

- A batch is encoded by the thread that made it. One that is too large is still split by session.
- A thread with time to spare can sync the log itself, which saves two wake-ups.
- The cleaner counts the catalog less often as that gets dearer, and offers its core meanwhile.
