Fixed. **O944: a second `statite dev` replaced, and then deleted, a running one's keys.**

Found by a tester who followed up others' leads. The first still ran, and no command could reach it.

## Cause
Any emulated cluster's files were taken for leftovers.

## Fix
An emulated cluster locks its directory while it runs. Another is refused, with the advice to use `--dir`.

## Cost
None.

## Tests
`audit/cases/run O944`.
