Fixed. **R91: after a power cut, one log that had silently lost its end could leave a session waiting for an operator.**

## How it showed
Found by the simulator, in seed 120209838, and earlier in 50001834.

Two voters lost power. The source ran on for 0.4 s, and saved a base of turns that were never committed. Its log was then put back to before it had written down that the base was on its way.
The recovered session said that it had gone on beyond its log, as shown by that host.

## Cause
A base from beyond every log, which its own log did not expect, is all that shows that logs were put back while bases were not.

## Fix
[Stations](../stations.md) show logs that were put back, so a base from beyond the log counts for nothing. It is kept until the log is confirmed. Saving a base no longer waits for a sync.

`one_log_that_is_put_back_behind_its_base_holds_up_no_recovery` passes with the same faults, and `logs_that_are_put_back_behind_a_base_hold_the_session_for_an_operator` is the other history.

## Before there were stations
The rest of this page is about hosts alone. Rules and tests that it names may have gone.

None is possible without losing acknowledged inputs elsewhere. In one history hosts 1 and 2 lose power. In the other their disks are copied at that moment, and they run on. A client joins, has an input acknowledged and leaves, and the copies are put back.
In both, host 0 saves a base and its log is put back. Only the base differs, and it is the same too if that client joined in both, and was never answered in the first. Refusing in both is the present wait.

### Cost
The operator's `--accept-loss`.

### Tests
These failed: `one_log_that_is_put_back_behind_its_base_holds_up_no_recovery`. `a_base_from_beyond_the_recovered_log_holds_the_session_for_an_operator` is the other history.

### Attacks
None, since there is no fix.
