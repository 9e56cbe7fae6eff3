Fixed. **O1101: a `create` or `restore` that was interrupted when only one station had the name kept that name, and every repeat was refused.**

Found by an independent tester of the operator's tools, in 2 runs of 2, beside a control that passes.

## Cause
Since the fix of O909, a name is freed only if every station still has its announcement. A station that never got the announcement looked like one that had been emptied, and that may have noted the session.

## Fix
The name is announced without the cell and the founders. Those are recorded at every station in a second step, before the session is founded.
So an announcement without them proves that nothing was founded, and a command that is interrupted in the second step has left its announcement everywhere.

Copying the announcement to the other station would have been shorter, but would have brought O909 back.

## Cost
`create` and `restore` take one more round trip and sync at the stations. A name that an earlier build left at one station still needs `close --force`.

## Test
`audit/cases/run name_at_one_station_is_kept`.
