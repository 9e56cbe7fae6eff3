# Catching up by the lines that changed

## The problem

A base is about 5 s old when it arrives, or 20 s with 1 GiB. A copy that needs a share *L* of a core takes *L* / (1 - *L*) seconds for each second of that: 9 s at 0.9.
The delta sync by pages helped late and little. The copy first had to be measured, pages are 6 to 34 times what really changed, and the time that they took was a new backlog.

## How to find what changed

| Option | The donor pays | What can go wrong |
|---|---|---|
| Instrument every store to mark its line | 5 to 36% of each turn, from the cut until it is asked, in an earlier trial. A table of a sixteenth of memory | A write that is not marked. An upgrade or a rolled-back turn replaces the instance, and loses the marks |
| Keep the cut and go on marking pages. Compare the marked ones | Page marks for all that time, the cut's memory, and a part of the comparison | The same |
| **Keep the cut, and compare all of memory with it when asked** | The cut's memory, and one pass on another thread | The copy must be exactly at that cut |

`crates/reference/benches/lines.rs` measures the second's marks and the third, for 20,000 inputs, which is 5 s. These are processor times, from three runs on a busy machine, and one of the logbook.

| App | Turns, ms | With page marks | Comparing, ms | Lines, MB | Their pages, MB |
|---|---|---|---|---|---|
| Reference, 256 MiB | 202 to 264 | No more | 26 to 40 | 5.0 | 28 |
| Heavy | About 2,000 | Not resolved | 39 to 50 | 5.0 | 125 |
| Scattered writes | 211 to 246 | No more | 39 to 59 | 5.7 | 191 |
| Reference, 1 GiB | 205 to 253 | No more | 98 to 150 | 5.0 | 30 |
| Logbook, on SQLite | 296 | 332 | 3 | 1.9 | 2.0 |

So marks would be cheaper for the reference app, which hardly stores, and comparing is twelve times cheaper for SQLite. I chose comparing. It costs a turn nothing between cuts, and the donor may be the source. Nothing that happens
between two cuts can be missed, since only their bytes are looked at. It reads two memories at 9 to 22 GB/s together, about what one core gets from memory, so only reading less could beat it.

It is an ordinary cut that writes into the earlier image, and notes the lines in which it did. Page marks cover the turns that run meanwhile, as for any cut. Globals, timers, files and a command's stack are in the header, which is sent whole. Tables cannot change.

## What it gains

Seconds from the first base's arrival until the copy is hot, in dry runs with seed 1. Both sides are `d7c3830d`, before [R311](bugs/r311-lines-against-another-cut.md) added a hash, with lines switched off for the first.
The model charges a round as much as a whole cut, 1 GB/s, which is at least twice too much even with that hash.

| Scenario | Without: p50, p95, worst | With lines |
|---|---|---|
| `slow-sky.toml` | 0.78, 2.58, 2.80 | 0.32, 0.45, 2.10 |
| `slow-successor.toml` | 0.00, 1.74, 2.07 | 0.00, 0.42, 0.54 |
| `farm.toml` with 1 GiB, and `sessions[0].count=2` | 0.25, 1.60, 2.04 | 0.25, 1.24, 1.24 |
| The same on 600 Mbit/s | 0.79, 3.47, 4.93 | 1.26, 1.65, 1.72 |

Founders count too, at zero. Bulk bytes in `slow-sky.toml` fell by 3%.

One real run each of `slow-successor.toml` for 75 s, on 12 cores and a disk shared with builds, gave a median and worst of 0.71 and 27.7 s without lines, and 0.58 and 4.2 s with. Both broke the promises on time, since the machine stalled for up to 1.5 s.
Between stalls a round took 0.1 to 0.45 s, and two made a copy hot in about 0.5 s, even from 16 s behind.

## After a slow base

A copy that needs under 60% of a core takes no lines if its base came over a full link. At 1,800 sessions, the heavy ones need a third of a core, and then replay for 8 to 23 s. That breaks promise 13.
[T552](unreleased/bugs/t552-slow-base-makes-a-late-successor.md) had a remedy, which is to take lines whenever replay would last over 1 s. We tried it, and **left it out**.

| Rule | Late catch-ups in a dry run of 1,800 sessions, and the longest | Late successors in draws 100, 165 and 180 |
|---|---|---|
| Today's, four runs | 6 to 9, and 14 to 23 s | None |
| Lines if replay would take over 1 s, two runs | 4 and 7, and 8 s | One in draw 165, by 2 ms |
| Over 2 s, twelve runs | 2 to 9, and 5 to 16 s | One in draw 165 |

Lines go before bases, and in draw 165 the last base had no time to spare. A late successor can refuse clients and a slow standby seldom does, so we kept the rule.
The next design would have the source say whether other bases on that link are in danger, as it does for pages.

T552's other unported remedy is in: a copy that is not hot after a second stops giving way, and has eight orders in flight. Dry runs have no contest for cores, so its gain was not measured again.

## Not built

- **Starting the learner's log only after the lines.** In `slow-sky.toml` a learner asks for its base 5.3 s before it has it, on average. That is about 5 MB of log, and the lines for the same time are 5 MB too. So a late log saves bytes only
  for learners that take lines anyway, or that queue for long before their cut, and inviting those later would do as much. It also needs lines on disk, and members that have no log. As it is, lines touch no disk, and no rule about durability changed.
- **Deleting the delta sync by pages.** A copy that was built from its own disk, or was frozen, is at no cut that any donor has. Without pages it would fetch a whole base. The donor could cut first and let the copy replay up to that, but that depends on the app's compute again.
- **Keeping every cut.** A kept cut cannot lend its memory to the next one, and fresh memory is the second largest cost of a base. So only a learner that expects over 0.5 s of replay asks for it.

## Wrong guesses

- I took a transfer's id to name one cut, and left out any hash of memory. See R311.
- I took lines to be too small to matter to a link. In draw 188, whose links are 98% full after a loss, they were a tenth of each base, and three sessions were refused that had not been.
  So after a base that came slowly, only a copy that needs 60% of a core takes them. The figures above are from before this rule.
- The first dry runs showed only 1.7 s at p95. The model took a cut's state at the start of copying, and a real cut has that of the end. Correcting it also improved the old design's figure for `slow-successor.toml`, from 3.41 to 1.74 s.

## Left alone

- Whether to ask rests on the speed trial. A host that is slower than its trial says replays first, and then takes pages.
- The rules for choosing pages in `member/projection.rs` have special cases for fetched bases, which now seldom apply.
- A learner judges its link only by how long its base took.
