# Pacing a reopened client's backlog

The inputs that a client collected while it was refused are run at a rate that the source adjusts by delay. It grows while followers' reports come back promptly, and falls when they show a queue.
[A floor](a-backlog-always-drains.md) has since replaced the tolerance that grew at the least rate.

## The problem

A source ran a backlog flat out, and sent the entries to every follower as fast. Commits wait only for the nearer one, so nothing slowed it for a thin link to the other. In `stories/backlogs.rs` a client that offers 1 MB a second is refused for 5 s, and one
follower is behind a link with 3 MB a second to spare. The queue is what any other session's packets would have met.

| | Queue, median and longest | Caught up after | The same on a link with 300 MB a second |
|---|---|---|---|
| Flat out | 596 and 1,564 ms | 187 ms | 187 ms |
| Back off after three late reports in a row, and grow otherwise | 62 and 1,421 ms | 440 ms | 440 ms |
| Do not grow while a report is overdue, nor back off while the queue drains | 2 and 354 ms | 4,573 ms | 440 ms |
| **Also back off on one very late report, and grow faster the longer no queue is seen** | 2 and 150 ms | 4,017 ms | 440 ms |

The link allows 2,500 ms at best. When a link that had no room gets some, a backlog of over 5 s is gone 1.3 s later. A refused client also sent 1,613 messages of inputs in 3 s to a source that was dead, and now sends none.

**My wrong guess** is the second row. A queue delays the very report that would show it, so no news was taken for good news.

Only a client that was refused is paced. One that waited out an election is owed promise 9 again within 5 s, and its backlog is short. A limit at the client was not tried, since it sees only the link that commits use.

## Jitter is not a queue

On a machine with five times as much work as cores, reports came 10 to 40 ms late whatever the rate. It stayed at its least, 64 KiB a second, under a client that offered 880 KB.
One session of `all-too-slow.toml` was served steadily on a fast, idle host and ended 148,061 inputs behind. Now each round that is late at the least rate tolerates 1 ms more, up to 50 ms. With 0.2 ms, a client was still held below its own rate for 8 s.
A higher least rate was not tried: it would load a full link as much as a jittery one.

That still found the tolerance only at the least rate, a millisecond at a time. After a power cut, a backlog ran at 403 inputs a second with 4,000 offered ([T1733](bugs/t1733-whole-fault-scenarios-refuse-clients.md)).
So jitter is now measured, from the first reports on. A queue grows or drains over several reports, so each lies between its neighbours, and jitter makes single ones stand out from both.
Six times the mean of that is the width of evenly spread jitter, and is tolerated, up to the same 50 ms.

| | Before | After |
|---|---|---|
| The slowest second under 30 ms of jitter, with 880 kB offered | Below the offer | Above it |
| `paced_backlog_meets_a_fault.toml`, latency at p95 and at worst, one run each on four busy cores | 3.9 and 4.5 s | 2.2 and 3.2 s |
| The thin link of the table above: queue, median and longest; caught up after | 2 and 150 ms; 4,017 ms | 2 and 88 ms; 3,681 ms |

Both rows of real runs include the power cut, which lasts 2 s. The last row's "before" is from when that table was made.
A least rate equal to the client's own was not tried. It would never let a backlog grow, but a session that no longer fits its link would then flood it.

## What it does not do

Over the first 24 drawn [dry runs](../docs/dry-run.md), the sessions first refused above a load of 1 went from 89 to 87, and below it stayed at 39. Those refusals came from late bases, before any backlog existed.
A base's throttle backs off at a shorter queue than this does, so a backlog can still slow a base.
