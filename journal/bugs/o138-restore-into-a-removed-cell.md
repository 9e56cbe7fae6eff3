Fixed. **O138: a restore succeeded in a cell that had been removed during its upload.** The state was then owned by a session that no command could see.

## How it showed
Found by a tester of the commands. `cluster apply` needed no flag, since the cell had no session yet.

## Cause
A founder checked that its configuration has the site, but not that it has the founder.

## Fix
A process that has been removed or revoked founds nothing (`check_founding`).

## Cost
None.

## Tests
`cell_removed_during_the_upload` in `audit/cases/saves/restore_into_a_removed_cell.py` is the finder's, and failed without the fix.

## Attacks
By reading, a session can still be founded between `apply`'s look at the hosts and its change, as at a site that is removed. It is kept, and carries on once the change is undone.
A tester restored and created sessions in a cell that had just been added. Neither was refused.
