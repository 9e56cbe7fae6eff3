Open. **O310: `cluster add-stations --disks-are-current` exits with 0 although it has left a session stopped.** Nothing is lost, and `status` shows the session.

## Cause
`reopen` looks only at the sessions that may need a mark. A `disputed` one is not among them, and nor is one whose hosts are all silent, as while they convert their directories.

## Tests
`audit/cases/run O310` is expected to fail.
