Fixed. **R71: a host that took a log back forgot that the session had been saved meanwhile, so a plain close deleted the inputs since that save.** The fix of [R54](r54-passing-read-error.md) brought this in.

## How it showed
Found by a tester of that fix.

A session was saved while its disks refused part of their logs. They read again, and it took another note. A close without `--save`, with no record of the save on the operator's machine, deleted it without a word.

## Cause
A session without a source has a save noted in its hosts' metadata ([O2](o2-documented-restore-loses-inputs.md)), and the kept log's metadata replaced that.

## Fix
The note is carried over (`Stored::metadata_in_place_of`).

## Cost
None known.

## Tests
`audit/cases/run R71`, which failed with "the close deleted a note that the save lacks".

## Attacks
Someone else read it, and found no way round it. Nothing was run but its case.
