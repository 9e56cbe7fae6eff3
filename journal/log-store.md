# The log store

An input is acknowledged once two hosts have synced it, so a sync's latency is in every input's latency, and
its processor time is in the cost. In a lab, dozens of hosts also share one disk with each other's bases.

All figures are from one 32-core virtual machine with a virtio disk and ext4 mounted with `discard`. Other work
was going on around every run, and was paused for it unless noted. Runs are one to two seconds long, so
medians are good to about 20% and maxima are anecdotes.

## How to sync

Each host commits 1 KB a thousand times a second. The program is `sync_ways.rs`, added in `bf061b5` and removed
in `67fd5e0`. Processor time includes the loop's own sleep.

| Way | 1 host: p50, p99 ms | Processor µs | 12 hosts: p50, p99 | 30 hosts at 2,000/s, machine busy: syncs/s, p50 |
|---|---|---|---|---|
| `raft-engine` 0.4.2, recycled and prefilled | 0.42, 1.34 | 272 | 1.11, 2.71 | 12,700, 2.22 |
| Append | 0.46, 1.22 | 286 | 1.91, 6.10 | 8,900, 3.06 |
| Append, `O_DIRECT` | 0.43, 0.91 | 227 | 1.46, 4.82 | 8,700, 3.23 |
| Written ahead | 0.39, 0.91 | 230 | 0.80, 1.84 | 12,400, 2.21 |
| **Written ahead, `O_DIRECT`** | **0.35, 0.66** | **184** | **0.62, 1.74** | **14,600, 1.79** |
| The same, padded to 4 KiB | 0.32, 0.73 | 182 | 0.67, 2.07 | 15,600, 1.71 |
| The same as bold, `O_DSYNC` for `fdatasync` | 0.35, 0.77 | 194 | 0.79, 1.97 | 13,700, 1.84 |

`raft-engine` is not far behind, and would have been less code. It lost on half as much again in processor time per sync,
on nearly twice the median with twelve hosts, and on policy that we need to own: what a failed sync does, and when
a sync starts. The last three rows are the same within noise. I took the bold one, because padding to the
device's sector wastes least, and a separate `sync` keeps the `Disk` trait honest about power loss.

**The wrong guess** was that a sync is mostly waiting. It costs as much processor time as eighteen turns of the
reference app, and the whole disk stops near 15,000 a second. Syncing as soon as the last sync ends, which is what
group commit usually means, would make the log the product's largest cost. So each batch carries a *patience*.
Only the follower that sets the commit latency is in a hurry; the source's own sync hides behind the round trip.

## Sharing the disk

`examples/shared_disk.rs`: eight real stores append 1 KB each millisecond with no patience, while a ninth does
something heavy with 256 MiB. Milliseconds from submitting to durable:

| Beside | p50 | p99 | max | Before chores rested: p99, max |
|---|---|---|---|---|
| Nothing | 0.70 | 1.8 | 5.4 | |
| An ordinary write and `fsync` | 0.91 | **190** | 198 | |
| Saving a base: direct, 256 KiB at a time, synced every 2 MiB (1.2 s) | 1.52 | 3.5 | 5.6 | |
| Loading it (0.8 s) | 1.21 | 3.4 | 5.0 | |
| An ordinary `unlink` | 0.77 | **51** | 62 | |
| Deleting a base, 2 MiB at a time | 0.71 | 3.7 | 6.3 | 11.7, 19.5 |
| All eight writing their first spare segment | 0.86 | 4.1 | 8.0 | 16.2, 31.2 |
| Reopening 1 GB of log (4.9 s) | 1.30 | 5.4 | 13.0 | |

I had expected a fixed rate to be enough for chores. It was not: truncating 2 MiB takes 1.5 ms, longer than the
pause that the rate gave it, so the slices ran back to back and starved the writers. And a rate per host does
nothing about eight hosts at once. Since `1c9286a` a chore rests four times as long as it took, which needs no
knowledge of the disk or of the neighbours. Bases keep the fixed rate, because they have deadlines.

With sixteen hosts the disk is saturated: p50 1.9 ms and p99 3.5 ms with nothing beside them.

## Decisions without a contest

- **A failed write or sync is repeated whole**, in place, until it works. Frames share no sector, so that cannot
  hurt an earlier one, and a second `fsync` alone may succeed without the data.
- **Segments are reclaimed oldest first**, carrying forward what pins them. In any other order, a trim or a tombstone
  could be reclaimed before the thing that it cancels.
- **The catalog is coarse**: one extent for each session and 512 KiB of log. Reading old entries therefore reads the other
  sessions' frames too. That suits recovery, and would not suit a host that did it all the time.
- **Reopening verifies every byte.** An outline at the end of each segment would avoid that, but then a host could
  offer a log for recovery that it turns out to be unable to read. The price is the disk's read speed: it gave
  about 900 MB/s alone, however many threads asked, and reopening got 200 MB/s beside eight busy logs. For a
  host with gigabytes of log that is many seconds, which is a miss.
- **Rot ends the log for every session**, not only for those in the damaged frame. Salvage would need a counter per
  session, for a case in which two other hosts hold the data.

Two limits remained, and have since been lifted: [a full disk](full-disks.md) could not free itself, and
[an extent that rotted](rotten-entries.md) while its host was running held up reclaiming.

## Can the tests fail?

The property tests stop a treacherous in-memory disk after a random number of operations, keep random unsynced
sectors, and reopen. They passed at once, so I planted five bugs, one at a time:

| Planted | Caught by |
|---|---|
| One salt for every use of a file | All three log properties |
| After a failed sync, repeat only the sync | `a_disk_that_fails_and_heals_loses_nothing` |
| Carry entries that were cancelled meanwhile | All three log properties |
| Ignore the chain between segments | `rot_leaves_part_of_an_earlier_state_and_a_log_that_works`, since [replaced](bugs/r2-damage-taken-for-a-torn-tail.md) |
| Publish a base without syncing it | `after_power_loss_a_base_is_whole_or_absent` |

## Leaving before the disk is full

Freeing space takes a record in the log, and a session is released only by a crew that can still commit. So when two of a crew's three disks are full, nothing can help, and [five sessions once stayed refused](fleet.md) for what was probably that reason.
Freeing segments ahead of their record would risk acknowledged entries at the next power cut, and a reserve file only moves the cliff. The host now drains itself while 256 MiB are left, when its logs can still be trimmed and retired (`ed4ede5`). A disk that
something else fills faster than that was still stuck until someone made room, which led to [a reserve after all](full-disks.md).

## A torn write that could drop the whole log

To recycle a segment, the janitor wrote 4 KiB of zeros over its start. On a disk with sectors of 512 bytes that is the header and seven sectors of frames. If power failed then, and some of the seven arrived but the header's did not,
the oldest segment was left standing with a broken frame. Reopening stops at the first such frame, so **the host lost its whole log**. One host's log can be lost without harm. Two of a crew in the same power cut could have lost acknowledged inputs, and the session would have ended as `lost`.

The tests' disk failed only between operations and synced in no time, so a snapshot almost never fell between that write and its sync. It showed as soon as [a new test](a-core-and-a-queue.md#frames-that-overtake) made syncs slow.
The janitor now blanks the header's sector alone (`d2e8fb2`). `power_loss_while_a_segment_is_being_recycled_loses_nothing` fails within six entries without that.
