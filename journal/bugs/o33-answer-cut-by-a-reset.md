Fixed. **O33: an answer that a reset cut short was given to the app as whole.**

## How it showed

Found by a tester of the clients and connectors.

The answer had no `Content-Length`, and the app got "torque 12" for "torque 1250". The case is `audit/cases/effects/answer_cut_by_a_reset.py`.

## Cause

The HTTP client takes a reset, and TLS that ends without `close_notify`, for the end of such a body.

## Fix

The transport reports those as another kind of error, so the call is made again. A plain connection that is closed in good order in mid-answer cannot be told from a whole one. Only a length or chunks guard against that.

## Cost

A service that states no length and never closes in good order has its calls repeated, as RFC 9112 requires (sections 8 and 9.8).

## Tests

The case was given the short answer without the fix.

## Attacks

A tester's service gave 1,300 answers over HTTP and HTTPS, with a length, in chunks or with neither, split at random, with interim answers, many headers, extensions and trailers. Three calls in ten were cut at a random byte
by a reset, a close or `close_notify`, wherever that can be told. The app got each answer whole, and no whole answer was asked for again.
