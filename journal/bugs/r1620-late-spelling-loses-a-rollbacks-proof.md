Fixed. **R1620: a position that proved a rollback was lost if a later request for it was slow.**

It came with an attempt at [H918](h918-cached-position-disputes-a-recovery.md), whose tester found it by reading.

## Cause
One call asked with a query, and then with another spelling of the path. The first answer was held back until the second came, and the attempt could end before that.

## Fix
Each request is a call of its own, and the source keeps the first answer before it makes the second. That costs nothing.

## Test
`audit/cases/run R1620`.
