Fixed. **O2240: commands on many sessions took four flags that accept a risk, although the manual says that they refuse them.** `session close --all --discard-unsaved` would have deleted the acknowledged inputs that any session's save lacked.

Found by reading, before any release had it.

## Cause
`--discard-unsaved` and `--fail-unfinished` were not declared to conflict with `--all`, `--site` and `--running`.
`--bar` and `--without-service` only required `--accept-loss`, which does conflict. But the parser drops a requirement whose target conflicts with something that was given.

## Fix
Each of the four declares the conflict itself.

## Tests
`audit/cases/run O2240` tries all eleven such flags. `an_apps_sessions_are_upgraded_resumed_saved_and_closed_together` has these four.
