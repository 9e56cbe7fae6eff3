Open. **R1001: after a power cut, a session with over 32 MiB of outputs since its only base never reopens.**

An independent tester of clients' records showed it on real processes at `193c9407`. The report and its case were lost before they were committed.

## Cause
`Member::advance`, `Projection::feed` and `Source::donors` wait for each other.

## Test
None. The next step is to reproduce it.
