Fixed. **O139: `create` and `restore` were refused on empty hosts, for room that they had reserved themselves,** and for as long as they were repeated.

## How it showed
Found by a tester of the commands, with a state of 70 MiB on hosts with room for one. One host of the first crew was draining, or still had the closed original.

## Cause
When one host declined, the reservations on the other two stayed for 30 s. The next crew, or the next command, asked those hosts again.

## Fix
The command cancels them before it tries another crew (`Request::CancelReservation`). No session has been founded with them by then.

## Cost
One more request. An earlier build refuses it, and its reservation lapses as before. So does that of a command which is killed.

## Tests
`audit/cases/apps/reservations_take_their_own_room.py` failed without the fix.

## Attacks
The tester's own cases, with a restore straight after the close, and a restore and creations while one host drains, pass with the fix.
A tester ran three creations at once on hosts with room for one, four times over. Exactly one succeeded each time, and served.
