Fixed. **R1001: after a power cut, a session with over 32 MiB of outputs since its only base never reopens.**

An independent tester of clients' records showed it on real processes at `193c9407`. The report and its case were lost before they were committed.

## Cause
A source applies outcomes to its ledger only as far as two disks can rebuild the session (`Member::advance`). Its copy is given no more entries once 32 MiB of outcomes wait (`Projection::feed`).
And it gives a second disk a base only once that copy has reached the log's end (`Source::donors`).

## Fix
A copy that is full applies just enough committed outcomes to go on (`Projection::release`). `Member::serving_state` still emits nothing beyond what two disks can rebuild.

## Cost
None.

## Test
`audit/cases/run outputs_wedge_the_only_base`.
