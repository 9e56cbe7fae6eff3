Fixed. **R82: the tombstone of a history that an operator has given up deleted the crew that carried on, with its acknowledged inputs.** It took a recovery while a voter's host had that tombstone.

## How it showed
Found by a tester of the fixes of [R73](r73-voter-returns-with-more.md) and [R77](r77-given-up-log-on-a-voters-host.md), on five real hosts.

A session was backed up on hosts 0 to 2, and closed on hosts 1, 3 and 4. The backups were put back, an operator resumed with `--accept-loss`, and 30 notes were acknowledged.
In a power cut host 1 got its own disk again, and every host deleted the session. That is older than both fixes.
An empty disk on host 1 does the same, since hosts 3 and 4 then send it the tombstone. That came with [R55](r55-tombstone-is-not-replaced.md).

## Cause
`Recovery::on_probe_reply` took any tombstone on a host of the crew for the end of the session, whatever its history. R77 set aside only logs.

## Fix
A recovery counts a tombstone as an empty disk if its crew knows nothing of the asker's confirmed recovery, or of one of its waivers (`Crew::has_outlived_close`).

The first fix left out the tombstones of a close that no confirmed source logged, as by `--force`. A host that has missed the recovery may have recorded one for an operator who meant the present history.
A recovery cannot tell that from a close that was given up, so it now keeps the session in both: a close can be repeated, and a deletion cannot be undone.

## Cost
The voter's host replaces that tombstone when it joins the crew. A close by force that reaches only hosts which have missed the session's last recovery must be repeated once its crew is back.

## Tests
`on_a_voters_own_disk` and `sent_to_an_emptied_voter` in `audit/cases/closing/tombstone_of_a_lost_history.py` failed with "30 acknowledged notes were deleted". Their control has no close.
So did `of_a_close_by_force` until the second fix, and the story `a_close_by_force_that_has_been_given_up_does_not_delete_the_crew_that_carried_on`.

## Attacks
Its author ran fresh simulator seeds, plain and harsh.
A tester ran its four cases on real hosts, and closed by force a twice recovered session while one voter was down. That session was deleted everywhere and its client was told, so nothing was found.
