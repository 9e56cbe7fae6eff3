Fixed. **O133: `replay` ran a failed turn again on a later version of the app,** and said that it finished, as if the host had been at fault.

## How it showed
Found by a tester of the commands. A suspended session was upgraded, moved and saved.

## Cause
A suspension that is older than the save's base is run again on that base, since no turn has run in between. An upgrade can have.

## Fix
If the base is of a later version than the failure, `replay` says that the turn cannot be run again.

## Cost
None.

## Tests
`from_a_later_base` in `audit/cases/tools/replay_after_an_upgrade.py` is the finder's, and failed without the fix.

## Attacks
Its control, with no upgrade, still fails in the same way as on the source.
A tester upgraded first and had the new version fail, before the move and the save. That turn was still run again, and failed in the same way.
