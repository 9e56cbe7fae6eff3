Partly fixed. **H918: an HTTP cache in front of the service made a plain power cut `disputed`.**

Found by a check against outside specifications and public reports.

## Cause
Every session asks for its position at one URL, and nothing forbade a cache to answer.

## Fix
The request has `Cache-Control: no-cache, no-store`. A cache that ignores that, as Varnish does by default, still needs `no-store` from the service.
A URL that differs each time would cover those, but services that compare the whole path would answer 404, which turns their check off unseen.

## Cost
None.

## Tests
`audit/cases/run H918`.

## A fix that was undone
`b20520d0` asked again, with a random query, if a position came with `Age`. A tester read that this throws away a fresh position that proves a rollback, so old disks could serve if the second request was late. That was not run, but would be worse than this bug.
`audit/cases/run H918` has caches with and without `Age`.
