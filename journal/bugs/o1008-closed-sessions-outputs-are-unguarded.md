Open. **O1008: a closed session's outputs are unguarded.**

An independent tester of the operator's tools showed it on real processes at `193c9407`. The report and its case were lost before they were committed.

## Cause
Not on record.

## Test
None. The next step is to reproduce it.
