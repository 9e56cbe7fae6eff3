# A dry run whose stations release messages

A dry run's stations have their link, with the scenario's delay, and it reports each session's median latency above the floor. Before, it dropped what a source sends ahead.

## Why it was tried

[T1403](bugs/t1403-notes-break-the-limits-on-time.md)'s case judges `smoke.toml` by the real clock, and its median is now near the limit of 3 ms. So that case is advisory.
The story that stands in for it, `at_a_station_no_input_waits_for_more_than_two_round_trips`, is **less strict**. It catches any added trip or wait, but its clock moves by whole milliseconds, and it allows six of those.
A dry run has the same scenario, floor and limit, with syncs of 0.5 ms and no noise. That is the case `median_is_too_long:in_virtual_time`.

## What it showed

| `smoke.toml` | Median above the floor in its two sessions, ms | Messages that stations released |
|---|---|---|
| The link takes 0.1 ms | 3.18, 3.00 | 696, 692 |
| It takes 60 ms, which is too long | 9.40, 9.10 | 2, 1 |

So the link saves the round trip, and **the limit is missed even in virtual time.** A real run on three busy cores had 3.85 ms.
The syncs and the link account for 1.1 ms. The rest was not traced. Some of it may be the floor's, which counts a learner that is nearer than any voter.

## Why it was set aside at first

Inputs are acknowledged sooner, so every dry run takes another course. `drawn_skies_strand_sessions:refused_for_good` then fails. In draw 165, whose load is 1.41 after a loss, one of ten sessions is still waiting when its hosts go out of reach. Without the patch that draw has no refusal.
`successors_are_late:in_dry_runs` fails too, with five late successors in that draw.
That looks like T6 and T8, and it was not traced. The build also had the source's bare marks. Real sites have the link, so **those cases may pass only because the dry run lacks it.** Choosing another draw would hide that.

Both cases pass with the link since [appends across thin links have a limit](bugs/t6-refused-for-good.md#draw-189-had-passed-by-chance) and [learners are no longer added early](bugs/t300-early-standbys-crowd-links.md). Which of the two mends draw 165 was not separated.
