Fixed. **O119: a planned handover to a host that had just been seeded took up to 1 s off the app's clock,** so timers and sleeps were late by as much. The clock never went back.

## How it showed
Found by a tester of the clients.

An idle app lost 0.6 to 0.7 s in 9 of 10 such moves. To a standby it lost under 7 ms.

## Cause
A copy runs its estimate of the clock from the moment at which it replays the last reading. An idle app has one reading a second, and a successor that catches up just before the fence took that old one for now.

## Fix
Whenever a follower becomes hot, the source runs the membrane's own timer, which logs a reading, and leaves any fence to its next review. Logging one after stopping for the fence was rejected, since it would add to every pause.

## Cost
One small entry each time that a follower becomes hot, if the app has a clock. A handover that was due just then begins up to a tick later. No format has changed.

## Tests
`audit/cases/apps/clock_loses_a_second_at_a_move.py` lost 0.68 s without the fix. With it, none of 50 moves on an overloaded machine lost over 7 ms.

## Attacks
A tester moved an idle session to new hosts, and to standbys that had just been paused or restarted. None of eight moves lost over 10 ms, and the clock never went back.
Taking the least of five readings leaves the case as strict: its limit is the same, and the build before fails it with 0.64 s.
