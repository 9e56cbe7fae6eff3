Open. **R2762: a close from another machine, or through the API, deletes an acknowledged input that an `--unrecorded` save lacks.**

A model showed it. Both stations are down, and the save comes from one host that is cut off and then dies. The rest of the crew serves on, and is closed from another machine.

## Cause
Only that host and a file on the first machine know of the save. The command says so when it saves.

## What was considered
Nothing was built. To all that still answers, this history is the same as one in which nobody saved. So a fix must keep sessions that were never saved, or find another witness.

| Option | Why not |
|---|---|
| Stop at `unsaved` while a former member is unheard | With 3% of hosts dead and crews that move every few minutes, nearly every close would need an operator |
| The same, only if the member fell silent while every station was | The source may have been paused throughout, as in the case. And the stations need only be out of the operator's reach |
| Have every host that answers remember the save | It needs a stored record for a session that the host does not hold, and a close that asks every host. It still fails if only one host answers |

The last would pass the case, and is the one to build.

## Test
`audit/cases/closing/close_elsewhere_ignores_an_unrecorded_save.py`, which is expected to fail.
