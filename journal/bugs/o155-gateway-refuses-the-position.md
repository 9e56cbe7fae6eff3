Fixed. **O155: a service that answered 401, 403, 302 or a page at `/.statite/position` left a recovered session `unconfirmed`.**

## Cause
Only 404, 405 and 501 meant that it keeps no position.

## Fix
Every answer means that, except a position, an object that has `effects` or `digest` and is malformed, a stale term, and a status that asks for a repeat or reports a failure.

## Cost
A service that keeps a position, behind a gateway that refuses everything for a while, is taken to keep none.

## Tests
`audit/cases/run O155`, and `a_gateways_answer_to_an_unknown_path_means_that_there_is_no_position`.
