Fixed. **O2243: `session upgrade` said that a session was not upgraded, although the upgrade had committed.** Nothing was lost, and the command exited with 1.

Found by the check of [clients' records](../clients-records.md). The code was as in `1795fee3`.

## Cause
Every host died before the command had its answer, and came back on an old disk. The repeated request was refused because the recovered log had been contradicted, and the command took that as final. The newest disks then returned, and the new version ran.

## Fix
If a request that has been sent before is refused because the log takes no upgrades at all, its outcome is reported as unknown. The first fix covered only a contradicted log.
An old log whose session has been closed since gave another reason, and the same wrong answer, so all four reasons now count.

## Test
`audit/cases/run O2243`.
