Fixed. **O95: after revocations that no host had heard, every command on that machine overlooked a cell.** `host drain` called a session's whole crew drained, and the session went with their disks.

## How it showed
Found by a tester of the commands. An operator whose file lacked a new cell revoked two credentials while no host answered. `status` then exited with 0 and showed no session, and `host drain` drained only the first cell.

## Cause
The file now had the highest version number, and the addresses from before the cell. Commands follow the newest version that they know, even if no host has it.

## Fix
A revocation no longer outranks a later sky and addresses ([O82](o82-rival-replaces-a-confirmed-layout.md)). But a file can also be ahead through an `apply` that reached no host, or an earlier build's revocation.
So if no host has the operator's version, and the hosts have processes that it lacks, commands use the hosts' (`Operator::survey`). Only `statite cluster` keeps the operator's own, which it has to deliver.

## Cost
One more round of calls for each survey, while the operator's file is ahead.

## Tests
`audit/cases/configuration/unsent_revocation_hides_a_cell.py` is the finder's case, and failed without the first part.
`commands_with_a_file_that_is_ahead_cover_a_cell_that_it_lacks` failed without the second.

## Attacks
After an `apply` that removed a cell and reached no host, a tester's `session list`, `token` and `host drain` all covered that cell. The next revocation could still remove it, which is [O82](o82-rival-replaces-a-confirmed-layout.md)'s. The changed test only shares its set-up.
