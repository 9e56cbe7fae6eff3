Fixed. **R58: after 17 recoveries, a host that came back with an old log never caught up.** The session stayed at two copies, and one more fault could stop it.

## How it showed
Found by a tester of the core, in a random run with one bad disk at a time. Two hosts came back old and never rejoined. When a third was emptied, they re-formed the old crew, and the session was disputed.
It takes only a backup of one host, 18 power cuts, and that backup put back.

## Cause
A crew listed at most 16 recoveries, and merged the oldest. The merged gap covered work that was in the log, so the old disk seemed to hold what the crew lacked. [R34](r34-many-recoveries.md) had made exceptions for bases and tombstones, but not for logs.

## Fix
Gaps are no longer merged, and the exceptions for that are gone. One of those had let a crew go on serving beside a disk that showed a lost commit, if that was from more than eight recoveries before.

## Cost
A crew grows by about 15 bytes with each recovery, without a bound. It is in each member's metadata and tombstone.
A list that an earlier build may have merged keeps that last exception.

## Tests
`an_old_disk` in `audit/cases/recovery/old_log_after_many_recoveries.py` failed with "never caught up".
`after_any_number_of_recoveries_only_work_that_was_left_out_stops_a_crew` replaces the two tests of merging, and checks every earlier recovery where they checked the last.

## Attacks
R34's stories were run again.

A tester found that an ordinary tombstone is enough for the cost above, so that [a plain upgrade stops such a session](r64-upgrade-misreads-merged-gaps.md).
