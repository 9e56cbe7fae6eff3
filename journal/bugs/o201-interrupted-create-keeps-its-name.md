Open. **O201: an interrupted `session create` leaves a session that never existed, and that is reported as `missing`.** `status` fails and the name is refused until `session close --force`.

## How it showed
Found by the independent check of `e18821d0`. Of 30 commands that were interrupted at evenly spread moments, two left such a name.

## Cause
The name is recorded at the stations before the crew is founded, and only the command itself takes it back.

## Tests
`audit/cases/run O201`.
