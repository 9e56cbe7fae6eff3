*This is about commit `b38d524f`, which [was never released](../README.md).*

Open. **O531: a creation that stalls for over 5 s, and is repeated meanwhile, leaves a second session with the same name.** That one serves nobody, and nothing is lost. It stays until an operator closes it.

## How it showed
In `audit/api_requests.py`, seed 8195, on a starved machine. A server was frozen between recording the name and founding the session, and the repeat at the other server withdrew that attempt.
The first server then founded it all the same. No caller was given its id. But while both stations were down, `GET /v1/sessions` answered 200 with both sessions.

## Cause
A withdrawal is recorded as a plain close. A crew that hears of one is `disputed`, and deletes nothing, since it may have been started from backups so that they can be saved. Without a station, a list cannot tell that it is closed.
A source could delete a withdrawn session that has taken no input. That has not been tried.

## Tests
None, since the command must be stopped within a few milliseconds. To see it, send `session create` SIGSTOP as soon as the second station's files have the name. Repeat the command, and then let the first go on.
It exits with 2 and names both sessions.
