Fixed. **T1721: a client was refused, with no fault, while its input waited for a collection's steps.**

It came with the fix of [O1622](o1622-timer-overtakes-a-second-try.md), whose tester found it.

## Cause
The source offers the input to each batch of those steps, so it no longer told the client that the app was holding it.

## Fix
It says so to every client with an unacknowledged input during those steps. That costs nothing.

## Test
`audit/cases/run T1721`.
