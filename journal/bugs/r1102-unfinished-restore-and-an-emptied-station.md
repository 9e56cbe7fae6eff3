Open. **R1102: after an interrupted restore and an emptied station, a power cut stops the healthy original with a false report of loss.**

Found by an independent tester of the operator's tools, in 2 runs of 2, beside a control that passes. The cause was read from the code, and no fix has been tried.

## Cause
`StationFacts::epoch` returns `None`, so the copy's epoch counts as the newest. It is another form of R908.

## Test
`audit/cases/run unfinished_restore_and_an_emptied_station`.
