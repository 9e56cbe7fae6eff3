Open. **O20: `session create` succeeds for a session that a restart loses.** If a crew restarts before two of its disks hold the founding, the session is `lost` for good, although its creation exited with 0.

## How it showed
`audit/attacks.py --plan crews --seed 324006`, at `2e194e7`. Every host was killed during a creation, and one disk was emptied. The command printed the session's id, and its first client was ended as `lost`.

## Cause
From reading: a founder answers before its record is synced, and the command ignores whether its wait for a source succeeded.

## Fix
None tried yet. The command should succeed only once the session's first entry is committed.

## Cost
None.

## Tests
`audit/cases/create_before_it_is_saved.py`, in which two hosts cannot write during the creation. It fails at `171906a` too.

## Attacks
None yet.
