Fixed. **H912: chunks under `HTTP/1.0`, or `Transfer-Encoding: gzip, chunked`, stopped a session's effects for good.**

Found by the tester of clients and connectors.

## Cause
The HTTP client rejected such a head, which counted as no answer.

## Fix
The client is always given an HTTP/1.1 head with at most a plain `chunked`. The host decodes `gzip`, and treats any other coding as a broken body.

## Cost
A connection to an HTTP/1.0 server is never used twice.

## Tests
`audit/cases/run H912`.
