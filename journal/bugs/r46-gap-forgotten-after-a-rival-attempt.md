Fixed. **R46: a recovery forgot what an earlier one had left out, and a host then deleted the last copy of acknowledged inputs.** The session was disputed at the time, and no operator had accepted the loss.
It takes several disks that are put back, one of them to the middle of an earlier recovery.

## How it showed
Found by the simulator, as `statite sim --harsh --seed 94004071` at `f69194e`. It has not been shown on real hosts.

## Cause
A crew lists its recoveries, and a host keeps any base that one of them may have left out. A new recovery took that list from the newest crew that it had heard of (`node/recovery.rs`).
An old disk brought back another attempt, with a higher term, which knew nothing of the recovery in the log that was carried on.

## Fix
If the log has never joined that later attempt, and has a recovery that the attempt does not list, the list is taken from the log's own crew.

## Cost
None.

## Tests
`a_recovery_keeps_the_gaps_in_its_own_log_though_it_has_followed_a_later_attempt` fails without the fix. The seed passes.

## Attacks
Only its author's, in fresh plain and harsh seeds.

Then by someone else, in six runs on four real hosts. Each had seven power cuts, at which three disks could be put back at random to earlier cuts, some in the middle of a recovery, while the fourth kept the last note and was often away.
Every run ended with the session serving that note. Whether any reached the new rule was not established.
