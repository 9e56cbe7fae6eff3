Fixed. **O310: `cluster add-stations --disks-are-current` exits with 0 although it has left a session stopped.** Nothing is lost, and `status` shows the session.

## Cause
`reopen` looks only at the sessions that may need a mark. A `disputed` one is not among them, and nor is one whose hosts are all silent, as while they convert their directories.

## Fix
It counts every session that is unconfirmed or stopped. While three or more hosts are silent it waits, and after 30 s it names them and exits with 1.

## Tests
`audit/cases/run O310`.
