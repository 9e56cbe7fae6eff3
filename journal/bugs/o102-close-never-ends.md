Fixed. **O102: a close never ended if its client had had a late failure, and either had an unfinished input or was still sending.** The session moved up to three times a second, and the client was never told.

## How it showed
Found by a tester of the clients.

With no fault, a session was still `closing` after 81 handovers. With `--force` the command succeeded, and the client still heard nothing.

## Cause
A client takes a plain `Discarded` in its own term for a hint, and a closing session took no inputs and did not say so. Either way the client complained, and the session moved. Each new source began its 400 ms of [O94](o94-close-hides-a-late-failure.md) again.

## Fix
A source sends `Discarded` in an `Emit` too, which the client believes. And a client whose inputs wait during a close is told of congestion, so it does not complain.

## Cost
None found.

## Tests
`audit/cases/closing/close_never_ends.py` is the tester's. Three of its cases failed without this fix and O94's.

## Attacks
In a tester's 200 closes with unfinished inputs, late failures, clients that went on sending, and faults, every client was told of the end.
