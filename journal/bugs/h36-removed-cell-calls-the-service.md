Fixed. **H36: a session in a cell that was removed with `--force` went on calling its service.** No command could show it or stop it.

## How it showed
Found by reading the fix of [H30](h30-removed-cell-keeps-serving.md). In the case, two effects were applied after every process of the cell had said that it was removed.

## Cause
That fix stopped only the clients.

## Fix
Such a process makes no call. The effects are kept, and are sent once the cell is back. Timers still run, as they do while any session's clients and service are out of reach, but nothing outside can see that.

## Cost
None.

## Tests
`with_effects_to_send` in `audit/cases/configuration/removed_cell_keeps_serving.py` failed with "calls its service" without the fix.

## Attacks
A tester saw no call while the cell was removed, nor after a site was removed by force. The changed case only shares its set-up.
If the cell's processes are stopped before it is put back, a client that stayed connected is not served until it reconnects. Earlier builds do the same.
Another stopped the removed cell's processes with two effects unsent. Neither was called until the cell was back, and then both were.
