Fixed. **O118: a command that polled its standard output slept for the whole timeout once a turn had written exactly 1 MiB.**

## How it showed
Found by a tester of the clients.

With a timeout of an hour, a program stood still after the first of its two MiB.

## Cause
A command has one timer. Running out of room set it for the next turn, and the poll's timeout then moved it.

## Fix
The timeout leaves a timer alone that this turn has set already.

## Cost
Such a turn has one more byte on its tape, so earlier logs replay as they ran. An earlier build cannot replay it.

## Tests
`audit/cases/apps/command_poll_oversleeps.py` is the tester's, and failed without the fix.

## Attacks
A tester's program wrote exactly 1 MiB before a sleep of 1.5 s, and again before a poll of an hour. The sleep lasted its time and the poll ended at once, also across a move and a restart of every host.
