Fixed. **O144: an interrupted `close --discard-unsaved` let a later plain `close` delete inputs that no save had.**

## How it showed
Found by a tester of the commands, who killed the first command after 80 ms. The session took 50 more inputs, and the plain close exited with 0.

## Cause
The command first logged that no save was wanted, and only then asked for the close. The note stayed in force on a session that ran on.

## Fix
It logs that note only once the session's turns have stopped.

## Cost
An interrupted command can leave the session stopped as `unsaved`, and must then be repeated. It can take up to three times `--wait`. A note that an earlier build has left on a running session stays in force.

## Tests
`interrupted_discard_outlives_its_command`, in `audit/cases/closing/failed_close_acts_later.py`, is the finder's, and failed without the fix. It now also accepts that the killed command has stopped the session, since the close is asked for first, but only if the client has been told `closed`. It has to hit a window of 0.1 s to show the old bug.

## Attacks
A tester killed `close --discard-unsaved` and `close --save` after nine delays from 10 to 300 ms, the first both with and without unsaved inputs. Whenever the session served on, a plain close then refused to delete it, and repeating the first command always closed it.
A `close --discard-unsaved` that failed while the hosts were cut off left the session `unsaved`. A plain close refused, and `--save` saved it.
The changed case still fails on the code from before the fix. `--force` was not tried.
