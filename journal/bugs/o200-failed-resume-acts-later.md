Open. **O200: a `session resume --accept-loss` that has failed takes effect later,** and gives up an acknowledged input.

## How it showed
Found by the independent check of `668d8aba`. The hosts had old disks, and the only station that knew better was down. The command exited with 1, since a recovery needs every station.
When the station came back with proof of the loss, the session served from the old log at once. Nobody was shown the proof.

## Cause
The source accepts the waiver while a station is unread, and keeps it for as long as its term lasts.

## Tests
`audit/cases/run O200`.
