Fixed. **R80: a host deleted a kept log as soon as it had begun a new one, although the new one's base had not come.** If the other disks were lost first, that was the last copy of acknowledged inputs.
It takes three bad disks, after which the session cannot be recovered in any case. It is the mistake of [R42](r42-base-deleted-for-a-donor.md), in the fix of [R54](r54-passing-read-error.md).

## How it showed
Found by a tester of that fix.

A disk refused the segment with a note, and its host joined again over a link that carried no bases. The other two disks were lost. The host was restarted once its disk read again, and then no file had the note.

## Cause
The present log ended later than the kept one, and was taken to hold all of it. Entries before its start are held only by a base.

## Fix
The kept log stays while the present one starts later and has no base.

## Cost
It may stay for one more restart. No command reads it: an operator has to put its files in the present log's place before a save, as [the guide](../../docs/operating.md) says.
Copying it in as a former log would mean writing the present log again, which has acknowledged entries that a power cut could then take.

## Tests
`audit/cases/run R80`, which failed with "no file has the acknowledged note". It follows the guide, and finds the note in the save.

## Attacks
Only its author's: the runs in [R78](r78-kept-log-shares-files.md)'s file, again with this fix.
Someone else read the change, and found no way round it.
