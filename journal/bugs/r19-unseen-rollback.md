Fixed. **R19: disks that were put back to before the only client that saw more had connected lost its acknowledged inputs.**

## How it showed
Found by the independent review of `171906a`.

The documents admitted these. A story now shows the first.

## Cause
Any one client confirmed a recovered log, and a recovery did not use what the disks themselves showed of being old.

## Fix
[Stations](../stations.md) note each commit before anyone is shown it, and grant no recovery to a log that lacks it. They also note the last effect that may have been sent.
So after an accepted loss, a session whose service keeps no position waits for `--without-service` before it uses a key again. A rollback is now unseen only if the stations forget too.

`a_rollback_to_before_the_only_client_that_saw_more_had_connected_is_not_carried_on_from` and `no_key_is_used_again_for_a_service_that_keeps_no_position` pass with the same faults.

## Before there were stations
The rest of this page is about hosts alone. Rules and tests that it names may have gone.

- **Every client that the log has as connected must confirm it.** `session show` names those that have not, and `session resume --accept-loss` does without them.
- **A base from beyond the log holds the session** for an operator. The first attempt counted any such base, and about one simulator seed in 1,000 then waited after a power cut (77003499), since a copy runs ahead of its log.
  So a member now writes down that a base is on its way, and saves it once that is synced. Only a base that its own log did not expect counts.
- **Disks that are mounted again after their hosts ran without them.** The last to be taken away knows of voters that the others have never heard of. Such a disk now counts as an empty one, so two of them make the session `lost`
  until the newer directories are back. This misses hosts that each rejoined through a recovery, since a recovery makes voters without waiting for their disks.
- **A term used twice.** Hosts whose disks are put back are in the very state in which they drew the first, so only chance can keep the two apart. The draw is now from 2^32 terms, where it was from a million.
- **Nothing checked a log or a base until it was needed.** Both are now read again in the background: `damage_is_found_although_nothing_reads_the_entries`, `a_base_that_rots_is_replaced_although_nothing_loads_it`. So are bundles, one every 5 s or more, and one that is damaged or missing is fetched again from the crew: `so_is_a_bundle_that_rots_or_vanishes`. Until then its disk still counts as one that can rebuild the session.
- **Two of a crew usually share a plane.** Losing it gives no wrong answer, since two empty disks end in `lost`. But the last inputs may be on those two alone. [Measured](../placement.md#one-base-per-handover-or-three-planes-not-both):
  `spread_planes` cuts the time with two in a plane from 95% to 58%, for 12% more bases. Getting to 17% takes 43% more, and a pause of 14.3 ms at p95 where 10 are promised. A successor in another plane is never a short hop, so the pause and three planes exclude each other.

**What has no fix.** Copy every disk. In one history the power is then cut. In the other a new client joins, has an input acknowledged and leaves, and the copies are put back. The disks are the same bytes in both, and the clients that are present
have seen the same: `a_rollback_cannot_be_seen_while_the_client_that_saw_more_is_away`, in the model. To refuse in the second is to need an operator after every power cut. The same goes for a client that the log has as away. Waiting for those too
would need an operator after any power cut within an hour of a client's leaving, and would still miss the newcomer.

A service that keeps no position says the same in both histories. So in the second, with or without `--accept-loss`, new effects get keys that it has seen, and it answers them without applying them.
Skipping numbers would leave a gap in its effects in the first. Refusing in both would mean that no session with such a service outlives a power cut. An operator who knows of a rollback gets new keys by saving and restoring.

### Cost
A recovery needs an operator if a client that was connected never returns, or returns without its record. That includes one that left under 2 s before the log ended. So does one in which a single log has lost synced entries without a sign of damage, if its base is beyond the other logs: simulator seed 50001834 is such a wait.
A save of a base waits for one sync, and adds two writes of the metadata.
The metadata, a census's answer and a probe's answer are larger. Terms after a recovery are larger.

### Tests
`a_rollback_that_only_an_absent_client_saw_is_not_carried_on_from`, `a_base_from_beyond_the_recovered_log_holds_the_session_for_an_operator` and `disks_that_are_mounted_again_after_their_hosts_ran_without_them_do_not_pass_for_whole`
each failed with "the session carried on without an acknowledged input". The other stories in `rollbacks.rs` show what still reopens by itself. The model has `a_recovery_must_hear_from_every_client_that_was_connected`.
These failed: `a_rollback_to_before_the_only_client_that_saw_more_had_connected_is_not_carried_on_from` and `no_key_is_used_again_for_a_service_that_keeps_no_position`.

### Attacks
The proof holds only if no disk is current. A learner that restarted held more and said nothing, and it now stops the recovery ([R7](r7-learner-released-by-a-recovery.md)).
One old disk is enough if the newest log is damaged, and its host restarted within a second of the commit. That too now needs a writer that the old log does not have as connected.

The check of bundles was attacked on real hosts. Bundles were deleted, cut short, zeroed and overwritten, some while a peer was frozen, and each was fetched again.
The checks of logs and bases missed files that had been deleted, which is [R36](r36-files-deleted-under-a-host.md).

With real processes, sessions reopened within 1.2 s of a power cut with 16 clients, a client in the middle of joining, one that had hung or lost its terminal some seconds before, a moving sky, and 70 hosts.
A handover and a second power cut did not make a recovery forget the client that it waited for. A client that leaves while no host is in range stays connected in the log, so a power cut in that gap needs it or an operator.
Harsh seed 7200342 was this bug's remainder: every disk was put back, the service kept no position, and the operator accepted the loss. The simulator [now allows for that](k10-check-asks-a-service-that-cannot-say.md).
