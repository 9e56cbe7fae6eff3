Fixed. **O200: a `session resume --accept-loss` that had failed took effect later,** and gave up an acknowledged input.

## How it showed
Found by the independent check of `668d8aba`. The hosts had old disks, and the only station that knew better was down. The command exited with 1, since a recovery needs every station.
When the station came back with proof of the loss, the session served from the old log at once. Nobody was shown the proof.

## Cause
The source accepted the waiver while a station was unread, and kept it for as long as its term lasted.

## Fix
It refuses a waiver, and an operator's word that its disks are current, until every station has answered (`568e390d`).

## Tests
`audit/cases/run O200`.
