Fixed. **R1890: a host whose directory `bf8c219` wrote did not start, if a tombstone there listed a client that was owed outputs.** Nothing was lost, and no file was changed.

Found by giving noise to every conversion, while version 6 was added.

## Cause
The fix of O1163 renamed a field from `last_failed_input` to `last_input`. The conversion matches fields by name, and the checked-in directories had no such tombstone.

## Fix
The frozen type has the new name. [O1271](o1271-earlier-tombstone-understates-saved-inputs.md) says why the old value can stand there.

## Test
`every_value_of_an_earlier_type_has_a_place_in_todays` printed "missing field `last_input`" without the fix. It covers the whole kind: any field or variant of versions 3 to 5 that has no place today.
