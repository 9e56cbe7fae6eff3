# What bases add to the tail

A base is now cut and loaded into small pages wherever a huge one is slow to come. On four busy cores, threads on a client's path then waited behind a base's threads a tenth as often.
That helps on virtual machines that hand memory back. It did not shorten the farm's control on one that keeps it.

## The problem

In a second with no handover the farm's worst input was 10 to 28 ms late at p95, and about 5 with small states. Keeping bases in memory did not help, so the disk was not the only cause.

Unless a line says otherwise, figures are from a virtual machine with 32 cores, on four of them, while others were compiling on the rest. They count events, and do not rank two tails.
The kernel has `preempt=none` and hands freed pages back to its hypervisor.

## The cause that was found

**The first touch of a huge page took 5 ms,** and 996 of 1,024 took over 2 ms. The hypervisor seems to supply it in 512 small steps, while the kernel clears it in one, so the thread can neither yield nor be preempted. A base has 128 such pages on each side.
[An earlier trace](tail-latency.md#5-cores-that-stop) had seen this, and concluded that the core was simply gone. But the same memory in small pages holds up almost nobody.

A small program woke seven threads every millisecond on four cores, beside one that filled 200 MB/s. Options alternated in slots of 0.2 s, for 4 s each.

| The memory | Wake-ups over 1 ms late, of 28,000 | Over 3 ms | Seconds of processor time for 256 MiB |
|---|---|---|---|
| None is filled | 5 | 0 | |
| Fresh huge pages | **81** | **13** | 0.71 |
| Fresh small pages | 12 | 0 | 0.19 |
| Already mapped | 2 | 0 | 0.01 |

**I had expected small pages to cost three times as much,** as they [once did](cutting-a-base.md). They cost less, because they come first from fragments that the hypervisor has never taken back. After 1.5 GiB those ran out, and both kinds cost 0.7 to 0.9 s.

| Option | Verdict |
|---|---|
| Small pages always | Rejected. A read at a random place in 256 MiB took 310 to 570 ns, against 250, and freeing takes 40 to 60 ms, against 2. A real machine would pay that for nothing |
| Small pages for cuts only | Half of the faults are the receiver's |
| Try one huge page first, and decide by that | Rejected. The first few are often ones that have just been freed, and are quick |
| **Time every first touch, and change to small pages after one of over 1 ms** | Chosen (`sys/src/fresh_pages.rs`). One slow fault for each base remains. An app that was loaded so runs in small pages until it next moves |
| `MADV_POPULATE_WRITE` | It saved up to a quarter, but holds the address space's lock, which a plain fault does not |
| Let the kernel merge the small pages later | It would stop the app for a slow huge page each time |
| Keep used regions for the next base, as [`b38d524f`](cheaper-bases.md) did | Not brought back then, though it has been since. A rising host has none, and each must be held for seconds |

Freeing small pages is slow, and the socket's thread freed kept cuts, as a copy's own thread freed abandoned ones. So every large region is now freed by a thread of its own.
Waking the packer for every eighth piece came back from `b38d524f`, where it saved 0.05 s a base.

## What they gain

Three sessions of `farm.toml` at a twentieth of their input, under a sky eight times as fast, in two alternating pairs. `perf` traced the scheduler for 15 s of each. All four changes are in the second column.

| | Before | After |
|---|---|---|
| Waits of over 1.5 ms behind a thread that cuts and packs | 288, 65 | 25, 12 |
| Behind one that unpacks | 246, 198 | 26, 11 |
| Of those two, over 4 ms | 68, 24 | 1, 1 |
| Cores of those threads | 0.63, 0.52 | 0.37, 0.29 |

The four cores were nearly full, so this overstates what a half-idle machine gains.

**On a quiet machine that keeps its memory they gain little.** Huge pages come quickly there, so nearly all bases still got them. In one pair of runs of the whole farm for 100 s, without and with small pages, the pause was 11.1 and 9.0 ms at p95, and the control 10.5 and 11.0.
Of the 20 worst stalls, 19 were the disk: every sync of every process took 3 to 8 ms, for about 20 ms. Some came before any base had moved.

## The log's cleaner

That sent me to the other large requests, which are the cleaner's. Both of these were found by reading, and **neither was timed by itself**.

- **Every 10 s it read a segment to check it,** as 16 pieces with no rest between. Each of a sync's three trips to the disk would wait behind one. It now rests, as it does for its writes.
- **Every second it compared each segment's path with each file's.** That is quadratic, so it grows with the log, and a trace had shown the cleaner running for 4 ms unbroken. It now uses a set, and has long slices.

A new segment is filled with blanks before it is used, so a growing log is written twice. [One sync for each commit](one-sync.md) needs that, and it stays.

## Causes that were looked at

| Suspect | Found |
|---|---|
| Handing freed pages to the hypervisor stops the disk | **Not here.** It was my first guess. A loop synced 22,000 times while 2 GiB were freed twice. None of the 39 syncs during which pages were reported took over 4 ms |
| Write protection, and the TLB flushes for it | There is none. Cuts use cards |
| The address space's lock | No live thread or turn was seen to sleep in the kernel for over 1.5 ms |
| Huge pages in the heap | It has none |
| Faults on the live path | Live threads had 340 a second between them, and turns 190, all of small pages |
| The file system's journal, and the writing back of bases | This one has no journal, and bases bypass the cache |
| A sync after every piece | See below |
| The socket's thread | 20 to 200 waits in each trace were behind it. It can read 8 MiB before it offers its core, but only 4 to 22 of its runs lasted over 1.5 ms. Left alone |
| Compiling the app on a host that rises | Two threads that never yield, for about a second. They gave 7 waits in one trace. Left alone |
| Stations' syncs | Each was two writes, the inode and a flush, since the file grows. Stations made more requests than all logs together |
| The kernel's `kdamond` | It takes some core for about 8 ms twice a second, and drops cached pages that nobody has mapped after a minute. No program can help that |
| Discards | One stopped the disk for 20 ms. It may have been another program's |

## Syncing each piece

On a fresh file each piece's sync also wrote 1.7 blocks of metadata. A small program synced five logs every millisecond, beside 370 MB/s of bases, in slots of 0.1 s.

| Bases | A log's sync p50, p99, ms | The bases' time in the disk, ms for each MB |
|---|---|---|
| None | 0.23, 0.57 | |
| A used file, synced every 256 KiB, as now | 0.27, 0.93 | 1.6 |
| The same, every 2 MiB | 0.26, 0.66 | 1.0 |
| In pieces of 128 KiB, every 2 MiB | 0.25, 0.62 | 1.2 |
| A fresh file, every 256 KiB | 0.28, 0.84 | 2.6 |
| The same, every 2 MiB | 0.25, 0.77 | 1.2 |

That is 0.3 ms at most, and [an earlier trial](a-scrapyard.md#syncing-each-piece) on another disk went the other way, by 0.5.
On the farm, on a quiet machine, syncing every 2 MiB (`223d837a`) gained nothing: the control's p95 was 11.5 and 9.2 ms, against 7.9 and 7.8. It was reverted, as were pieces of 64 KiB (`a10ea14a`), which were never timed there.

## What is left

**On a machine that keeps its memory, the farm's tail is not explained by bases.** With marks on the way, putting bases in memory took 0.25 ms off the median, and putting everything there took 2.5. The control's p95 was then still 8.6 ms.
The slow syncs that were traced last had no read among them. Every request took 2.4 times as long as usual, and one write of 256 KiB took 4.4 ms. So the device itself slows down, under 25,000 requests a second, of which bases and blanks are 900.
