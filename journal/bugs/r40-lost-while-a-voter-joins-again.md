Fixed. **R40: one emptied disk ended a session as `lost`, if a voter was joining again.** Another voter had the whole log, and clients gave up for good.
The fix of [R4](r4-repair-waits-for-the-app.md) brought this in.

## How it showed
Found by the simulator, as `statite sim --harsh --seed 50001382` at `19128ce`. A second process uses the client's token in that seed, which has nothing to do with it.

During a long turn, a voter without a base gives up its identity and joins again as a learner, with a log that begins earlier. The source's disk is emptied before that log has been filled.

## Cause
The host marked its disk as incomplete, since it had given up entries (`node/admission.rs`). With the emptied disk, that left one whole log of three.

## Fix
The disk still counts. The host drops its entries only when it is welcomed into a crew that was committed after its old identity had stopped. So the other voters have all of those entries.
That crew is in its metadata, and no recovery carries on from a log that ends before it.

## Cost
None.

## Tests
`one_emptied_disk_loses_no_session_while_a_voter_joins_again` has the client told `lost` without the fix. `nor_is_a_log_carried_on_that_lacks_what_that_voter_gave_up` puts the
last voter's disk back as well, and passes with and without it. The seed passes.

## Attacks
A tester emptied either of the other disks at eight points of the new log's refill, with the third disk put back or not, and the joining host restarted or not.
No recovery lacked a commit, and with one bad disk the client was always served (`a_recovery_that_counts_that_voter_keeps_every_commit`). Fresh seeds found nothing in it either.
