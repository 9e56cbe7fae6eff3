Partly fixed. **H918: an HTTP cache in front of the service made a plain power cut `disputed`.**

Found by a check against outside specifications and public reports.

## Cause
Every session asks for its position at one URL, and nothing forbade a cache to answer.

## Fix
The request has `Cache-Control: no-cache, no-store`. Some caches ignore that, as Varnish does by default. So if a position comes with `Age`, which RFC 9111 requires of a cache, the host asks again with a random query.
If the service does not know that address, the host goes back to the plain one, so that the check is not turned off unseen.

The service must still send `no-store` if its cache ignores the request and sends no `Age`, or ignores queries, or if the service itself compares the whole path.
Asking every service twice would cover the first, but would halve the time that a distant service has to object to a rollback.

## Cost
One more request in a recovery behind a cache.

## Tests
`audit/cases/run H918`, and `a_position_from_a_cache_is_asked_for_again_at_a_new_address`.
