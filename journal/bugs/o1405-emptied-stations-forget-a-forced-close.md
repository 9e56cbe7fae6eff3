Open. **O1405: once every station has been emptied and initialised, a session that was closed by force serves again by itself.**

## How it showed
Found by the developer of the stations' rules, by reading. A crew is frozen, and its session is closed by force. Both stations get new disks and `--init`, and the crew returns.
The fault model lets only `--accept-loss` undo an ending that the stations forgot. It was briefly widened to excuse this, and that was taken back.

## Cause
If no station has a whole record, a source that holds its lease refills them all from what it knows, and it never heard of the close.

## Fix to try
Have that refill wait for an operator's word about each session. `--init` says only that a disk is new.

## Test
`audit/cases/run O1405`.
