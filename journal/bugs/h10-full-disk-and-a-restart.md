Fixed. **H10: one full log disk and a restart of another host stopped the session**, with every host up.

## How it showed
Found by the independent review of `171906a`.

Nothing was served for 45 s, with two spare hosts in reach, until room was made.

## Cause
The restarted host's identity was dead, and the full one could not acknowledge the change that would replace it. No recovery began, since two identities were alive, and a member could not give up its own before its log was synced.

## Fix
A member whose disk is failing, and has synced nothing for 2 s, asks the crew's hosts what they hold, and does not count itself as alive. If no majority is left, it gives up its identity, and the crew is recovered.
It reports only the log that it has synced, which is all that it acknowledged, and does not lead the recovery. The other two disks then commit.

If the other host is down, or full too, only one disk can be written and nothing may be acknowledged. The session waits until that host is back or there is room, and then carries on by itself.

## Cost
Where the session would have waited for room, it now goes through a recovery, which must be confirmed like any other. `HeldLog` has a new field.

## Tests
`a_crew_carries_on_when_one_disk_is_full_and_another_host_restarts`, with the source in each role, printed "waited in vain until the client is served" without the fix.
`a_member_whose_disk_is_full_keeps_its_vote_while_a_host_is_only_silent`. The case `full_disk_and_a_restart` failed before, and passes now.

## Attacks
A further restart of each host was tried at five moments of the recovery, with the full disk in each role. If the source's disk was full and both others restarted, the crew was re-formed again and again:
the source would not give up entries that it had never synced. It now joins, and `a_source_whose_disk_is_full_holds_up_no_recovery_with_entries_that_it_never_synced` failed without that. This fix has not been attacked in turn.
By reading, a member that joins on a full disk acknowledges nothing before its earlier writes are synced. The model has no full disks.
