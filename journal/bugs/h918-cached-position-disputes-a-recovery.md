Partly fixed. **H918: an HTTP cache in front of the service made a plain power cut `disputed`.**

Found by a check against outside specifications and public reports.

## Cause
Every session asks for its position at one URL, and nothing forbade a cache to answer.

## Fix
The request has `Cache-Control: no-cache, no-store`. But a cache may ignore that, as Varnish does by default.
A service raises its term to the request's, so a position with another term may be a cache's. The host then asks once more, with a random query, and concludes nothing meanwhile.
If that gets no position, the first stands. So a service that compares the whole path keeps its check, and no proof of a rollback is thrown away.

**Still open:** such a cache in front of a service that knows no address with a query, or one that ignores queries too. Every request then gets the bytes that a service which is ahead would send, so the session is `disputed` unless the service says `no-store`.

## Cost
One more request in such a recovery, which waits up to 5 s for it.

## Tests
`audit/cases/run H918`.

## A fix that was undone
`b20520d0` asked again, with a random query, if a position came with `Age`. A tester read that this throws away a fresh position that proves a rollback, so old disks could serve if the second request was late. That was not run, but would be worse than this bug.
`audit/cases/run H918` has caches with and without `Age`, and rollbacks whose second request is refused or late. `behind_a_cache_that_ignores_queries_too` is expected to fail.

## An attempt that was undone
`94e9dc8c` asked again with letters of the path percent-encoded, which got past a cache that ignores queries. A tester of that fix found, by reading, that it held back an answer which proved a rollback, and lost it if a later request was slow. That is worse than this bug.
