Fixed. **T18: a source whose packets to its peers were 380 ms late kept the session, and served nobody.**

## How it showed
Found by an independent review of `bf8c219`, with four good hosts in range. It lasted as long as the delay.

## Cause
A source stepped down once its lease had not advanced for 400 ms. Late answers advanced it, but always to a time that was already past. Its heartbeats kept the followers from standing.

## Fix
An answer that gives no lease counts as none. The client is served again about 1 s after the delay begins.

A delay a little under the lease, such as 300 ms, still leaves the source in place, serving slowly. That needs hosts to be judged by the service that they give (T21).

## Tests
`audit/cases/run T18`.
