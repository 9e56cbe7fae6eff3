Partly fixed. **H918: an HTTP cache in front of the service made a plain power cut `disputed`.**

Found by a check against outside specifications and public reports.

## Cause
Every session asks for its position at one URL, and nothing forbade a cache to answer.

## Fix
The request has `Cache-Control: no-cache, no-store`. But a cache may ignore that, as Varnish does by default.
A service raises its term to the request's, so a position with another term may be a cache's. The host then asks once more, with a random query, and concludes nothing meanwhile.
If that gets no position, the first stands. So a service that compares the whole path keeps its check, and no proof of a rollback is thrown away.

Some caches ignore queries too, and some services know no address with one. So if that request does not bring the right term either, the host asks with a random choice of the path's letters percent-encoded.
That is the same path to most servers, and a new one to a cache that goes by the request's bytes. An answer counts only if it has the request's term, which no stored copy can have.

**Still open:** a cache that also decodes paths, or one that ignores queries in front of a service that does not decode them. No request then reaches the service. Each gets the bytes that a service which is ahead and does not raise its term would send, so the session is `disputed` unless the service says `no-store`.
A `POST` would pass any cache, but a service could take it for an effect.

## Cost
Up to two more requests in such a recovery, which waits up to 5 s for each. There are 32,768 spellings, so two sessions can draw the same one.

## Tests
`audit/cases/run H918`.

## A fix that was undone
`b20520d0` asked again, with a random query, if a position came with `Age`. A tester read that this throws away a fresh position that proves a rollback, so old disks could serve if the second request was late. That was not run, but would be worse than this bug.
`audit/cases/run H918` has caches with and without `Age`, and rollbacks whose second request is refused or late. `behind_a_cache_that_also_decodes_paths` is expected to fail.

`94e9dc8c` made the requests with a query and a spelling in one call. That gave [R1620](r1620-late-spelling-loses-a-rollbacks-proof.md), and was undone too.
