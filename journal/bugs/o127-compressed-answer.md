Fixed. **O127: an app could be given the compressed bytes of a service's answer,** with status 200 and no way to see the header that said so.

## How it showed
Found by a tester of the clients, with no fault. A service compressed its answer unless it was asked not to, and the app got the bytes of gzip.

## Cause
Calls had no `Accept-Encoding`, which in HTTP accepts any coding.

## Fix
Every call says `Accept-Encoding: identity`.

## Cost
One header.

## Tests
`compressed` in `audit/cases/effects/compressed_answer_reaches_the_app.py` failed without the fix.

## Attacks
By reading, a service that compresses all the same still has its bytes passed on as they are.
A tester reran the cases, and tried nothing else.
