Open. **O1100: a repeated `close --force` says "closed" while most of the crew is frozen and keeps the session.**

Found by an independent tester of the operator's tools, in 2 runs of 2, beside a control that passes. The cause was read from the code, and no fix has been tried.

## Cause
The repeat falls through to `is_deleted`, and never records `Discarded`. No input was acknowledged afterwards. It is of O905's kind.

## Test
`audit/cases/run repeated_forced_close_says_closed`.
