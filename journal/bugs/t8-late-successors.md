Open. **T8: successors are hot too late.** Promise 13 was missed 96 times in the fleet, 24 in `dense`, 25 in `slow-sky` and 9 to 11 in each plane
pass.

## How it showed
Found by the independent review of `171906a`.

In the runs of [the results](../past-runs.md). Among slow hosts one successor took 55 s.

## Cause
Not traced in those runs. [T1](t1-jitter-starves-bases.md), [T2](t2-donors-flood-a-link.md) and [T6](t6-refused-for-good.md) each made bases late, and those machines were full.

## Fix
Since the fixes to those three, the 134 of draws 1000 to 1199 that have a load up to 1 have no late successor, and four of the case's five runs have none. The large runs have not been repeated.
Successors are still late after the loss of a host ([T11](t11-repairs-crowd-a-link.md)). A copy that needs most of a core now [catches up by lines](../catching-up-by-lines.md), which are not booked on links.

Bases now also cross the link of a host that is lost. In four seeds of draw 186 with thinner links that cut late successors from 39 to 14, and in draw 165 from 6 to 4.
Those 14 are in the two seeds in which a base is given up when it has nearly crossed.

[K370](k370-calibrated-hosts-too-slow.md) made the hosts of `slow-sky.toml` slower than it says, so later figures for that scenario cannot be compared with the ones above. It has not been run on real hosts since.
Dry runs of it and of `slow-successor.toml` have no late successor, and no input waits over 0.04 s. One real run of half of `slow-successor.toml`, on a machine with twice as much work as cores, had a catch-up of 18 s, waits of 5 s and a refusal.

At `21bd1398`, one real run of `slow-successor.toml` on 32 cores had no refusal, and its longest catch-up took 1.94 s. It missed only the median, with 4.97 ms.

Three ways to be late remain:

- In one dry run of 1,800 sessions, a successor's base [did not start for 67 s](../logs-round-full-links.md#results), and its session was refused for about as long.
- At 1,800 sessions, heavy copies [replay for up to 23 s after a slow base](../catching-up-by-lines.md#after-a-slow-base).
- One real run of `source-loss.toml`, with seed 96003, refused a session that had no fault of its own, and paused for 5 s. A base that was due in 2 s took 13.7, beside two others of that session. The cause was not found.
  Ten dry runs with sources killed had no refusal and no wait over 0.5 s, at that commit and at `4575be64`. So it seems to need real cores, disks or jitter.

## Cost
None.

## Tests
`audit/cases/run successors_are_late` fails if any of five dry runs at planned loads under 1 has a successor that is not hot when it
is needed. At `171906a` draw 100 had 5, and draw 165 had 7. None has any now. `slow_learner_takes_lines` checks lines on real hosts. The runs above are too large for a test, and it is not known whether their late successors
have the same causes as these.
`after_the_loss_of_a_host`, a dry run at a load of 0.84, is expected to fail.

## Attacks
The audit's plan `stripes` kept every promise on real hosts, with one host killed. [T11](t11-repairs-crowd-a-link.md#attacks) has the runs with a relay down.
