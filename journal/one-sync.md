# One sync for each commit

Every 512 bytes of the log end in a stamp, and a frame overwrites only stamped sectors. One disk can then tell a torn frame from a damaged one, so the second sync has gone and the protocol has not changed.

## The problem

[R22](bugs/r22-damage-to-the-last-frame.md) was damage to a last frame that passed for a torn write. Its fix followed each frame with a *receipt*, in a second write and sync, and took the farm's median [over its limit](bugs/t13-median-over-its-limit.md).
That entry says that nothing with one sync is as sound: whatever a power cut can leave out, damage can remove.

That holds only if what a power cut leaves is something that damage can make, such as zeros. A power cut leaves a sector *as it was*. If that can be recognised, and is as unlikely as a right checksum, the two differ.

## Options

Only the last was built. The others were reasoned about.

| Option | Why not |
|---|---|
| Commit at three synced frames, or at two with receipts | It waits for the slower follower, and the source must sync every tick. It gains nothing where the third voter is far. Receipts are still written, and acknowledged too. Two damaged last frames and a lost disk would be silent |
| Write the receipt beside the frame, under one sync | An ordinary power cut that kept only the receipt would look like damage |
| Write each frame twice, under one sync | Twice the bytes, and damage to both is silent |
| Keep a table of the hashes of what a segment's sectors held before | Frames stay contiguous, but an old sector of zeros proves nothing, nor does one that the frame happens to repeat |
| **A stamp in each sector** | It takes 1.6% of the log and one more copy of each frame, so a frame cannot be the very buffer that came from the network |

A recycled segment is stamped already. A new one was filled with zeros before, and is now filled with blanks. A file of the reserve, or one that grows because no spare was ready, takes one more sync for each 256 KiB. The first frame of a segment takes two, where it took three.

## What it gains by itself

16 small sessions with no compute at one site, for 7 s, on 12 cores of a machine whose disk and other cores were busy. Two alternating pairs, before stations sent on one tick. The second commit also has [the cleaner's change](carrying-less.md), which does nothing in 7 s, and reserved room in lanes' queues.

| | Above the floor p50, ms | p95 | Cores of the logs' writers | µs an input |
|---|---|---|---|---|
| Receipts, `b6c4fd34` | 3.35, 2.92 | 5.17, 4.13 | 0.81, 0.71 | 87, 81 |
| Stamps, `23a1a759` | 2.61, 2.40 | 4.82, 3.60 | 0.74, 0.82 | 79, 84 |

**I had expected the writers' cost to halve.** It did not move: a follower with something waiting syncs again at once, so it made more syncs, each cheaper.

## The roofline

A sync is one write and one flush, since this disk has no forced writes. In a trace it took 0.15 to 0.6 ms, and about 110 µs of processor time. Of that, 30% was the instruction that tells the virtual device of a request, 18% was charged to the kernel's unlocking, and under a fifth was our code.
So a sync is within about a quarter of what this machine allows. Their number is not: followers made 1,800 to 2,100 a second, where one a tick is 1,000, because appends reach them more than once in a tick. Waiting to join those would add to the median.

`io_uring` could save one of the writer's three sleeps. It [lengthened the pause](bugs/t10-long-pauses.md#fix), and was removed in `de3c80e4`.

## What it gives up

- A disk that reports a sync and **keeps a sector's earlier contents** makes its last frame look torn, until the bounds or another frame follow it. With receipts it had to lose the receipt's write too. Either way it is a disk that has gone back, which the stations' marks are for.
- A power cut that **garbles** a sector, or damage to the unused sector after the last frame, now makes the host's sessions incomplete. That errs towards doubt.

## Tests

R22's tests are unchanged. `crates/store/tests/log/torn.rs` gives each sector of a last frame five fates (old, new, zeros, ones, inverted), in all 125 combinations, in new and in recycled files.

A planted bug that takes a missing stamp for an earlier one fails that test and two of R22's.

Tools that search a segment for text must allow for a stamp in the middle of it, as `audit/cases/harness/disks.py` does.
