Fixed. **O1585: `cluster diff` exits with 0 for a change that `apply` refuses for a silent station.**

- **Promise.** `diff` shows why `apply` would refuse, and exits with 1 if it would (its help).
- **Trigger.** A change of the layout, with one of three hosts and one station down.
- **Harm.** A check before a change passes, and the change is refused. Nothing is lost.
- **Cause.** `diff` in `apply.rs` checks the majority, and does not call `require_stations`.
- **Runs.** Case `diff_misses_a_refusal` failed in 3 of 3 runs, and its control passed in all.

Found by the tester of the operator's tools.

## Fix
`diff` makes the same check.

## Cost
None.

## Test
`audit/cases/run O1585`, which failed without the fix.
