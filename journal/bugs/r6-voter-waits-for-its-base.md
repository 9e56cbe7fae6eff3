Fixed. **R6: a replacement voter waited up to 90 s before it asked for its base.** It queued behind other sessions' planned bases, and the crew had only two whole copies meanwhile.

## How it showed
Found by the independent review of `171906a`.

A dry run of 13 sessions, whose successors' bases need a thin link for half of the time. One follower is lost.

## Cause
The source shortened a voter's deadline to 10 s, but named no donor while the sky said that its base must wait, or while bases were postponed.
A donor also sent a planned base that it had already cut before any other that was not yet late, and a host saved its bases in the order in which they were asked for.

## Fix
A base that a voter lacks, or a learner that is to replace a lost voter, is a *repair*. A voter with no base counts as lost here if it drains, or if its base does not come.

- It is never postponed, and queues only behind other repairs, on links that may not carry them all ([T14](t14-queued-repair-has-no-vote.md)). If clients are waiting for it, it is not paced either.
- A donor sends it before every planned base, even a successor's that is late.
- A member that has a copy and no base saves one before any other session does, and no longer waits for that copy to be hot.

## Cost
On a busy link, repairs delay planned bases, so a successor can be hot later. Where a loss overloads the links, more sessions are refused ([T11](t11-repairs-crowd-a-link.md)) or stranded ([T6](t6-refused-for-good.md)). Directives and the transfers' heartbeats have new fields, and the transfers' version is now 3.

## Tests
Each of these fails without its part of the fix: the stories `a_replacements_base_is_not_queued_behind_planned_ones` and `a_voter_whose_log_is_damaged_saves_a_base_although_its_copy_is_behind`, and
`a_repair_overtakes_a_planned_base_even_if_that_is_late_and_vital` in `transfer`. `a_missing_base_is_saved_before_one_that_only_shortens_a_log` pins the order of saves.
The first case, `audit/cases/run R6`, passes: every voter asks within 10 s. [R4](r4-repair-waits-for-the-app.md) has the times with real processes.

## Attacks
A voter without a base that drains, as one with a full base disk does, was not taken for lost. So its replacement's base was still queued behind planned ones.
`the_base_of_a_host_that_replaces_a_draining_voter_without_one_is_not_queued` fails without the change, which has not been attacked in turn. In the first script, every voter asks within 10 s.

The fix makes draws 165, 186 and 188 of the dry run worse, as T6 and T11 record. It is kept, since those sessions are refused with their state kept, while a crew that waits for a repair is one disk nearer to a loss.
