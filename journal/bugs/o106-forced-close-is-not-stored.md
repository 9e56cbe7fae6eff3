Fixed. **O106: `close --force` said that a session was closed before any disk had its tombstone.** After a restart it served again, and called its service.

## How it showed
Found by a tester of the commands, while the crew's log disks refused writes. A power cut just after the command could do the same, by the code.

## Cause
A host agrees to discard a session at once, and shows the tombstone from memory.

## Fix
The command waits up to 10 s for each such host to have it on disk. One that has not counts as not reached, so the command exits with 1 if those are a majority. A repeat by id checks the same.

## Cost
One more request. A host of an earlier build does not know it, and is taken at its word as before.

## Tests
`while_writes_fail` in `audit/cases/closing/forced_close_is_not_stored.py` is the finder's, and failed with "it serves again" without the fix.

## Attacks
A tester found that the repeat was content with one stored tombstone. `repeated_while_writes_fail_on_two` failed before that was mended.
With one host down and another's writes failing, neither the command nor its repeat said that the session was closed. While any host is down a repeat says only that no host holds the session, as in earlier builds.
