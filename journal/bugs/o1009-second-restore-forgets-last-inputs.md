Open. **O1009: a second restore forgets the last inputs.**

An independent tester of the operator's tools showed it on real processes at `193c9407`. The report and its case were lost, so the present case was written from the title.

## How it showed
A restored session was saved and restored again before one of its clients had joined it. `last_inputs` in `restore --json` left that client out, although the state had its inputs. A headset that went by the list would send them twice.

## Cause
A restored ledger kept only the numbers of the original's clients.

## Tried
Keeping each client's last input in the restored ledger, until it joins, makes the case pass. The attempt stored them as a new kind of row among the departed clients.
That changes format 4, which a release has written, so `stored_types_change_only_with_the_version` rightly failed. The fix needs a new version of the format.

## Test
`audit/cases/run O1009`.
