Fixed. **T1723: a client that returned on a new connection, to megabytes of missed outputs, was neither served nor refused for 8 s.**

Found by the tester of apps and clients. It is another form of [T23](t23-returning-clients-unanswered.md).

## Cause
That fix noted the missed outputs when a refusal ended. A new `Client` has had no refusal.

## Fix
A client that resumes from a position also notes them when it first hears from a source. One that joins for the first time does not, since a large greeting is no fault.

## Cost
A headset that reconnects to over 2 s of outputs, and sends an input, is told `behind` until it has caught up.

## Test
`audit/cases/run T1723`.
