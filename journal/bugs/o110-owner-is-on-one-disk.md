Fixed. **O110: a restored session started while only one disk recorded that it owned the state.** With that disk replaced and the session out of reach, a second restore succeeded beside it.

## How it showed
Found by a tester of the commands. The original was closed, and one of its last voters' disks refused writes. With sound disks the third voter was never told, so one lost and one old disk did the same.

## Cause
A host shows its tombstone from memory, and that counted towards the majority. Once there was one, the command went on.

## Fix
A tombstone's owner counts only once its host says that it is on disk. The remaining voter is told too.

## Cost
One more round of calls for each look at a tombstone that names an owner. Voters are asked in a fixed order, so a restore does not start while the disk of the first or second refuses writes.

## Tests
`second_voters_write_fails`, which is the finder's, and `second_voters_disk_is_put_back` in `audit/cases/stations/owner_is_on_one_disk.py`. Both failed with "two copies serve" without the fix.

## Attacks
A tester raced two restores while each voter's disk in turn refused writes. At most one copy served, and a repeat succeeded once that host had been restarted.
