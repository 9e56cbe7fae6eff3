Fixed. **R1102: after an interrupted restore and an emptied station, a power cut stops the healthy original with a false report of loss.**

Found by an independent tester of the operator's tools, in 2 runs of 2, beside a control that passes. The cause was read from the code.

## Cause
`StationFacts::epoch` returns `None`, so the copy's epoch counts as the newest. It is another form of R908.

## Fix
An owner is recorded at every station. So once all have answered, one that still has the copy's record from its founding is enough. If every station has lost it, that is what is left of [R908](r908-unfinished-restore-stops-its-original.md).

## Test
`audit/cases/run unfinished_restore_and_an_emptied_station`.
