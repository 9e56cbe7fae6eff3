Open. **O1101: a `create` or `restore` that is interrupted when only one station has the name keeps that name, and every repeat is refused.**

Found by an independent tester of the operator's tools, in 2 runs of 2, beside a control that passes. The cause was read from the code, and no fix has been tried.

## Cause
`never_noted` wants `last_rejected == Some(0)` at every station, but `read_records` copies the name without that field. The fix of O909 very likely brought this in.

## Test
`audit/cases/run name_at_one_station_is_kept`.
