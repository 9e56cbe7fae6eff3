Fixed. **R2762: a close from another machine, or through the API, deleted an acknowledged input that an `--unrecorded` save lacked.**

A model showed it. Both stations are down, and the save comes from one host that is cut off and then dies. The rest of the crew serves on, and is closed from another machine.

## Cause
Only that host and a file on the first machine knew of the save. To all that still answered, this history was the same as one in which nobody had saved.

## Fix
When a station is silent, `save` tells every host of the session's cell, whether or not it holds the session. Each keeps an empty file, and lists it in its status. A close already asks every host for that, so it costs no round trip.

| Not chosen | Why |
|---|---|
| Stop at `unsaved` while a former member is unheard | With 3% of hosts dead and crews that move every few minutes, nearly every close would need an operator |
| The same, only if the member fell silent while every station was | The source may have been paused throughout, as in the case. And the stations need only be out of the operator's reach |
| Have those hosts pass it on to the stations | A close could overtake them |

## Cost, and what is left
It needs version 7. Such a save waits once more for silent hosts, and the files are never deleted.
If no host that answered the save answers the close, nothing can know of it. `save` still says so, and advises `close --save`.

## Test
`audit/cases/run R2762`
