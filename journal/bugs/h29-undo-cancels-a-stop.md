Fixed. **H29: `host drain --undo` made a host that had had SIGTERM keep and take sessions,** and it then stopped as a source. That is an abrupt loss, so nothing acknowledged was lost.

## How it showed
Found by a tester, who saw it once.

## Cause
A signal and an operator set the same flag. The undo cleared it, and left the time at which the host stops.

## Fix
A host that is stopping refuses the undo, and says why.

## Cost
None.

## Tests
`audit/cases/run H29` failed with "a host that is about to stop takes sessions again".

## Attacks
None yet.
