Open, and fixed in part. **R82: the tombstone of a history that an operator has given up deletes the crew that carried on, with its acknowledged inputs.** It takes a recovery while a voter's host has that tombstone. What is left is the tombstone of a close that no confirmed source logged, as by `--force`.

## How it showed
Found by a tester of the fixes of [R73](r73-voter-returns-with-more.md) and [R77](r77-given-up-log-on-a-voters-host.md), on five real hosts.

A session was backed up on hosts 0 to 2, and closed on hosts 1, 3 and 4. The backups were put back, an operator resumed with `--accept-loss`, and 30 notes were acknowledged.
In a power cut host 1 got its own disk again, and every host deleted the session. That is older than both fixes.
An empty disk on host 1 does the same, since hosts 3 and 4 then send it the tombstone. That came with [R55](r55-tombstone-is-not-replaced.md).

## Cause
`Recovery::on_probe_reply` took any tombstone on a host of the crew for the end of the session, whatever its history. R77 set aside only logs.

## Fix
A recovery counts a tombstone as an empty disk if it has the log's totals and its crew knows nothing of one of the asker's waivers (`Crew::has_outlived_close`).

A tombstone without totals still ends the session. A host that has missed the recovery may have recorded it for an operator who meant the present history, and ignoring it would undo that close. Nothing has been tried for it.

## Cost
The voter's host replaces that tombstone when it joins the crew.

## Tests
`on_a_voters_own_disk` and `sent_to_an_emptied_voter` in `audit/cases/tombstone_of_a_lost_history.py` failed with "30 acknowledged notes were deleted". Their control has no close.
`of_a_close_by_force` shows what is left, and is expected to fail.

## Attacks
Only its author's: fresh simulator seeds, plain and harsh.
