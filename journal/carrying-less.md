# Carrying less

The cleaner no longer moves entries that their session is about to trim. **No saving in bytes written has been shown yet**, because a longer log needs more new files, and each is written once before it is used.

## The problem

Hosts wrote 11 bytes for each byte of input, and the aim is 8. The log took 37% of that, and its cleaner 11%. Once logs were being trimmed, the cleaner also read as many bytes as the writer wrote. By reading the code, two rules did that:

- A segment was carried once under a sixteenth of it was live. With 18 sessions, each segment passes through that state while only the last to trim has entries there.
- A log was kept to twice its live size. Sessions that trim in turn are half live on average, so they sat right at that limit.

## The choice

Entries count as few only under 1/256 of a segment. On a disk with room, the limit is the live size plus what each session reaches between trims, which is within what admission reserves. Spares are kept up to that, so that they do not pass through the pool of files, and up to three are made ahead. A carry puts at most 128 KiB into a frame, where it could put 512.

Reclaiming segments out of order would carry less still, but a trim could then be reclaimed before the entries that it cancels.

## Figures

`cost.toml` with state, input, the logs' budget and the pool at an eighth, and seed 11. Input is about 250 MiB in 100 s. These are MiB from each thread's counters, in one run each. The last two ran on an overloaded machine and had refusals, and all differ by other commits too.

| From 100 to 200 s | The writer wrote | The cleaner wrote | It read | MiB of disk for a copy, at the peak |
|---|---|---|---|---|
| `befd53dd`, with receipts | 1,408 | 309 | 987 | 43 |
| `23a1a759` | 1,298 | 531 | 960 | 49 |
| `b49e69e8`, and the limit falls after five minutes, not one | 1,144 | 574 | 668 | 45 |

The last run reclaimed 436 segments, and carried no more than 16 KiB from any. About 330 MiB of each row's reading is the scrubbing. The rest of the last row's must be pooled files, which are read to check their [stamps](one-sync.md).
The five minutes are meant for a host whose two sites set 100 s apart. That change [came later](stalls-with-no-fault.md#what-the-cleaner-asked-of-the-disk).

**My wrong guess was that the cleaner's 11% was carrying.** Carries are the writer's bytes. The cleaner's are new files being filled, and in the first row they had fallen to 106 MiB between 300 and 400 s. The other runs were too short or too disturbed to show where they settle.

## Left alone

- The pool drops its oldest file, though a pooled segment saves a write and a pooled base does not.
- On a quiet machine at `eaeac121`, 240 s of the farm still had syncs of 31, 52 and 104 ms. They have not been traced. Freeing blocks is the first suspect: `Draft::publish` shortens a reused file with no rest between slices.
- A trim removes thousands of extents on the writer's thread before its frame is reported.
