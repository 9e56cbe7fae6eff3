Fixed. **H1621: behind a cache that took 300 ms to answer, a plain power cut was still `disputed`.**

It came with an attempt at [H918](h918-cached-position-disputes-a-recovery.md), whose tester found it by reading.

## Cause
One call asked with a query, and then with another spelling of the path. The call's lease ended before the second request could leave.

## Fix
Each request is a call of its own, and the source keeps the first answer before it makes the second. That costs nothing.

## Test
`audit/cases/run H1621`.
