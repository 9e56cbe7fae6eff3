Fixed. **O1009: a second restore forgot the last inputs.**

An independent tester of the operator's tools showed it on real processes at `193c9407`. The report and its case were lost, so the present case was written from the title.

## How it showed
A restored session was saved and restored again before one of its clients had joined it. `last_inputs` in `restore --json` left that client out, although the state had its inputs. A headset that went by the list would send them twice.

## Cause
A restored ledger kept only the numbers of the original's clients.

## Fix
It also keeps each one's last input until that client joins, through any number of restores. They are stored among the departed clients, as a new kind of row, so earlier bases read as before.

## Cost
About 5 bytes of each base for a client that never returns. An earlier release cannot read such a base. A session that an earlier release restored has already lost these numbers.

## Test
`audit/cases/run O1009`, and `earlier_bases_have_the_same_bytes_and_a_client_can_be_in_both_maps`.
