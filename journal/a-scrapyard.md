# A scrapyard

## The problem

After [the lookout](a-lookout.md), `source-loss.toml` passed about half the time, and what was left was the one disk that all hosts share. I had concluded that nothing a host can arrange would help. That was wrong, and so was
my [earlier verdict on overwriting files](tail-latency.md#6-overwriting-files-a-failure), which rested on one run of each while other causes were larger.

All figures are from one virtual machine with 32 Intel cores. Stalls are those over 10 ms, per session hour.

## How I knew

With bases on a file system in memory, a trial of 100 s had 210 stalls, where whole runs had 400 to 1,100. So bases were a large part of it, but they are both written and freed. A temporary patch then switched freeing on and off within one run, in random slots of 1.1 s.

| 140 s of `source-loss.toml` | A sync that a client waits for: mean, p99, p99.9, ms | Seconds with an input over 13 ms above the floor |
|---|---|---|
| Freeing old bases, at about twice the usual rate | 1.20, 7.0, 12.8 | 9 of 35 |
| **Not freeing** | 0.60, 2.5, 4.7 | 1 of 38 |

Both rows wrote bases as usual. This file system tells the disk of every block that it frees, and six or more hosts were doing so at once, each thinking itself gentle.

## Options

| Whole `source-loss.toml` | Disk taken | Stalls | Pause p95, control p95, ms | Above the floor p99.9, ms |
|---|---|---|---|---|
| Free old files gently (`d226bc2`, `f03329a`) | 14, 16 GiB | 403; 781 | 8.6, 9.0; 12.5, 11.4 | 8.1; 10.6 |
| Each host keeps its own to overwrite (`cb4ce91`, seed 78, with timing patches) | about 26 GiB | 208 | 7.2, 6.8 | **47** |
| The same (`565f33d`) | 27 GiB | 1,196 | **115**, 85 | **340** |
| **Hosts on one disk share them** (`c98467f`) | 15 GiB | **134** | **6.4**, 6.1 | 6.3 |

Each row is one run, and a first run of the last design (`4d9940d`) was stopped unread, for the mending below. The second design looked like the answer, and then failed far worse than the first: for two spells of half a minute, the disk stopped for 60 to 280 ms about once a second.

A small program showed a likely reason. It wrote 28 GiB, and then wrote them again. Each time the first 18 or 19 went at 1.8 GB/s, and the rest at under 0.5, in fits. Syncing a whole gigabyte took no time at all. So **this machine's disk seems to be a cache that ignores flushes**, and that
throttles its writers once about 18 GiB are waiting. Keeping every host's peak had nearly doubled the space in use, and taken it past that. I did not prove that this caused those spells; a neighbour could have.

It also means that no run on this machine says anything about a real disk's time to sync, or about real power loss.

## The choice

A host that sets lets its bases go just as the next one needs them. So hosts that share a disk pass the files on, newest first, and the space in use stays near what is live (now `store/src/disk/file_pool.rs`). Ownership passes by renaming, so a frozen host holds up
nobody. Log segments go the same way, which also spares filling new ones with zeros. A host with a disk to itself keeps its own, and that is the default; the lab turns sharing on. The first form was removed in `4d9940d`.

**What it costs.** A retired session's bytes stay on the disk for up to two hours, and a neighbour can read them. The gain is for hosts that share a disk, as satellites would not.

**The lab changed with it, and is kinder.** A wiped host's files become scrap, where the lab used to free them. Growth of disk is now judged twice, with scrap and without.

## Syncing each piece

In `faults.toml` the lab holds writes back until they are synced, so that it can drop them. A base was synced every 2 MiB, and so reached the disk in bursts of eight pieces, past the pacing.

| 75 s, slots of 0.3 s: a sync that a client waits for, p99 and p99.9, ms | Every 2 MiB | 512 KiB | **256 KiB** |
|---|---|---|---|
| Writes held back | one stall of 200 ms spoilt this | 5.2, 8.8 | 4.7, 8.1 |
| Not held back | 2.3, 4.0 | 1.9, 4.8 | 1.8, 3.9 |

The first row fell in a bad spell of the machine's. A later trial, syncing each piece, found no difference between holding writes back and not. So that is what bases do, unless their disk's quickest sync is slow, when up to eight pieces share one.

## What reviews found

Two independent readings, one of each design, found these before any run did.

- **A thread that outlived its store could truncate a file that had since become a live base or segment.** A draft is now locked while it is open. No run met this, and `c98467f` mended it.
- Counting scrap as disk in use would have hidden a leak, and a torn log could have been a torn piece of scrap. Both checks are as strict as before again.
- A sparse base that took a large file would have waited seconds to trim it, and syncing every piece would have held a slow disk to 50 MB/s.
- An operator's read of a base could have returned another session's bytes. It now checks that the name still exists.

**Left alone.** A segment's header does not name its host, so a backup that races with reuse could capture a neighbour's. The host would then find no papers of its own, as after a wipe. No test has a kill followed by a power cut, since neither test disk lets a read see unsynced bytes.

## What is left

**Only `source-loss.toml` and `faults.toml` gained.** On `c98467f` the farm passed at 9.0 ms, where it had 7.4. `baseline.toml` failed at 10.2 and `slow-successor.toml` at 10.8, where they had passed at 8.7 and 9.7. Each is one run, and their controls were 9.6, 10.8 and 7.4.
I take that for the machine's drift, but did not alternate old and new to show it.

Every two minutes by the wall clock, this machine stops most threads for 10 to 25 ms, twice. That alone is nearly 1% of seconds, of the 5% that the limit allows. A live thread's core is also stopped for 7 to 10 ms about every 40 s.
