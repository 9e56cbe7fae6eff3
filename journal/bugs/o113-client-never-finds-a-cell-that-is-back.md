Fixed. **O113: a client was never served again if its cell was removed, its processes were stopped, and it was put back.** Nothing was lost, and connecting afresh cured it.

## How it showed
Found by a tester of the fix of [H36](h36-removed-cell-calls-the-service.md).

## Cause
A client hears of new versions from its own cell, and the version that it had gave that cell no addresses.

## Fix
While its cell is missing, it asks the first cell, as a client that is opened then does.

## Cost
A few handshakes a second from each terminal that has such a client. The cell's processes need the newest cluster file to start again, as before.

## Tests
`with_its_processes_stopped_meanwhile` in `audit/cases/configuration/removed_cell_keeps_serving.py` is the finder's, and failed without the fix.

## Attacks
A tester kept four such clients waiting while the first cell was frozen for 20 s too. The terminal's threads and descriptors did not grow, and all were served once the cell was back.
