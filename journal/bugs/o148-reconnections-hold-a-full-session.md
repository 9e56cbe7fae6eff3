Fixed. **O148: in a nearly full session, a client that confirms nothing holds up the others by connecting again and again.** Nothing is lost.

## How it showed
Found by a tester of [O135](o135-reconnections-end-a-slow-client.md)'s fix, and it shows on the code from before that too. Four clients were away with 27 MB each. A fifth confirmed nothing, and connected again every 2 s.
A sixth offered 100 inputs a second, and had about five a second acknowledged.

## Cause
A nearly full session waits for any client that has confirmed something in the last 10 s. Each new channel starts that time afresh.

## Fix
When a channel ends with an output unconfirmed, the source keeps since when, until the client confirms anything more. A new channel does not restart that time, unless no client keeps up, so that waiting holds up nobody.

## Cost
A new source still starts the time afresh, once for each handover.

## Tests
`audit/cases/run O148`.
