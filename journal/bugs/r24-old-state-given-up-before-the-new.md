Fixed. **R24: a host gave up its old log before it had a new base.** If the only disk with a base was then lost, not even the older state could be saved. It takes three damaged disks, after which the session is refused as lost in any case.

## How it showed
Found by the simulator.

Harsh simulator seeds 822927 and 770649, on the code of the time, reported that the last copy of an acknowledged input was deleted. That is two seeds in about 30,000.
Later, seed 31011115 was the only one of 12,000 more to fail, and did so in the same way.

## Cause
A host whose log the crew's cannot continue begins a new one when it joins. [R7's fix](r7-learner-released-by-a-recovery.md) asks only that some voter had a base when it was welcomed.
A follower that the source's log had been trimmed past did the same.

## Fix
In both cases the host now writes `Write::Skip`, which moves the log's start and keeps the entries before it. Its metadata has their outline (`member/former_logs.rs`), and their base and bundles stay too.
All of that goes once the disk alone can rebuild the session from the new log. Until then the host's status lists the former logs, and a save that finds no whole history pieces one together from them, as from any damaged logs.

Waiting to join until two other bases exist would stop the repair of a crew that has only one. Fetching a base before joining would hold up the host's vote.

## Cost
Until its new base has come, such a host needs disk for its old log and base as well, and for each later log that it has to give up meanwhile.
The log has a new record, and the metadata and a session's status a new field, within the present versions.

## Tests
`audit/cases/recovery/old_state_outlives_a_failed_repair.py` saves and replays the old state. The stories `a_host_keeps_its_old_state_until_it_has_been_sent_the_new` and
`it_keeps_that_state_through_restarts_and_gives_it_up_for_a_new_base` fail without the fix. The store's part is in `a_skip_keeps_the_earlier_entries_through_reclaiming_and_restarts_until_a_trim` and `so_is_it_by_a_trim_that_follows_a_skip`.

## Attacks
The fix brought in a hang. A real voter's log disk was filled until the crew trimmed past it. It kept its old log, so it had no room for the entries that lead to a new base, and the session stayed at two copies.
Before the fix it had caught up. A host whose disk is full, nearly full or failing now gives up the old state as soon as a member can send it a new one, and the real voter caught up again.
`on_a_full_disk_it_makes_room_for_the_new_state_but_only_while_that_is_on_offer` fails without that. So such a host can still lose its old state, if that last donor then fails.

The store's random tests of power cuts, damage and full disks now draw skips too, and found a second hole. If damage took the record of a skip to an earlier start, the entries after it passed for a former log's,
and the log for a whole one. Such a log is now incomplete: `a_lost_skip_to_an_earlier_start_is_noticed`.

The change for full disks was then attacked on real hosts, twelve times. A voter's log disk or base disk was filled, it was stopped while 19 MB went into a log with a budget of 4 MiB, and hosts restarted just after its return.
Once it had room it caught up, and every note outlived the loss of another disk. The loss of the last donor, and the lost skip, were not tried there.
