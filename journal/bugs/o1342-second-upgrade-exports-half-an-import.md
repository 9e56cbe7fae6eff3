Fixed. **O1342: upgrading a suspended session twice lost the app's data.**

Noticed by a tester who read the fixes, and then reproduced. Both upgrades succeeded, and an app that had counted two inputs had a count of none. It needs an import that calls `turn_continues`.

## Cause
A suspended session runs no steps. So the second upgrade took its data from a version that had not finished importing, and dropped the steps.

## Fix
The state says that an import has steps left, and an upgrade is refused until they have run. `--fail-unfinished` overrides that, for an import whose steps can never finish.
Other steps do not stop an upgrade, since one that keeps failing is a reason to make it.

## Cost
Such a session must be resumed between two upgrades. An import that an earlier release began is not known to be one.

## Test
`audit/cases/run O1342`.
