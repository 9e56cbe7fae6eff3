Open. **O119: a planned handover to a host that has just been seeded takes up to 1 s off the app's clock,** so timers and sleeps are late by as much. The clock never goes back.

## How it showed
Found by a tester of the clients.

An idle app lost 0.6 to 0.7 s in 9 of 10 such moves. To a standby it lost under 7 ms.

## Cause
A copy runs its estimate of the clock from the moment at which it replays the last reading. An idle app has one reading a second, and a successor that catches up just before the fence takes that old one for now.

## Fix
None has been tried. The source could log a reading in its last entry before a fence.

## Cost
None.

## Tests
Expected to fail: `audit/cases/clock_loses_a_second_at_a_move.py`.

## Attacks
None yet.
