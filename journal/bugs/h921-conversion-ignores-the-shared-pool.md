Fixed. **H921: a conversion on a full disk did not free the shared pool, and the host did not start.**

Found by a tester who followed up others' leads, with 100 MiB of deleted data in `scrapyard`.

## Cause
The conversion deleted unwanted files only in the host's two directories.

## Fix
It also deletes those in the shared pool beside each.

## Cost
None.

## Tests
`audit/cases/run H921`.
