Fixed. **H1726: a source was fenced as too slow during a collection's steps, and each successor collected again.**

The input never had its second try. It came with the fix of [O1622](o1622-timer-overtakes-a-second-try.md), whose tester found it.

## Cause
As in [T1721](t1721-collections-steps-refuse-the-client.md), the client was not told that its input was held, so it complained.

## Fix
That of T1721, and a successor [carries the collection on](h1626-moves-repeat-a-collection.md). That costs nothing.

## Test
`audit/cases/run H1726`.
