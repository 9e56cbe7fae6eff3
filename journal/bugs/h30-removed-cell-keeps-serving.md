Fixed. **H30: a cell that was removed with `--force` went on serving its clients, and no command showed its sessions.** docs/changing-a-cluster.md says that their clients are refused.

## How it showed
Found by a tester, who saw it once. In the case, 400 inputs were acknowledged in the 20 s after the removal, while `session list` was empty.

## Cause
Only a process that starts checked that its cell exists. Commands ask the processes in the book, and connections that are open do not depend on it.

## Fix
A process whose cell has been removed drops its clients and takes no others. It keeps its sessions, and says so in its log and at `/health`. It serves again once the cell is back.
Its apps' effects were still sent, which is [H36](h36-removed-cell-calls-the-service.md).

## Cost
None.

## Tests
`audit/cases/run H30` failed with "a session is served while `session list` has []". It also puts the cell back.

## Attacks
None yet.
