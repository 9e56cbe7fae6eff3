Fixed. **R340: a client was told that a closed session was lost,** if every disk with its tombstone was put back or emptied, and too few logs came back to be recovered.

## How it showed
A simulator seed failed `HonestRefusal`. The last crew's three disks went back to the session's first second, and a former member's tombstone showed that two of them were out of date.

## Cause
Only a re-formed crew read the stations' records, and this one could not re-form.

## Fix
A host that finds too little left asks the stations when a client calls. If one has recorded a close, clients are told `discarded`, as a re-formed crew would tell them. Operators still see `lost`, and can save what is left.

## Tests
`one_backup_of_a_closed_session_tells_no_client_that_it_was_lost`.
