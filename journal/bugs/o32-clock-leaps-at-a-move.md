Fixed. **O32: a running session's clock leapt at a planned handover by the length of an earlier standstill,** so timers fired early.

## How it showed

Found by a tester of the clients and connectors.

After a suspension of 15 s, a timer for 12 s fired after 0.14 s. A gap in coverage did the same with no fault. The case is `audit/cases/apps/clock_leaps_at_a_move.py`.

## Cause

A copy's estimate of the clock could only rise. A copy that was built during a standstill left it out, and an older one had counted it. With the new one as source, the old one ignored every reading, until the session moved there.
A follower whose own clock ran fast drew ahead in the same way.

## Fix

Each reading that a copy replays sets its estimate, up or down. Readings come at least once a second, and before any deadline that is computed from one.

## Cost

A move loses the delay of the last reading, where it used to lose that of the quickest.

## Tests

The case's timer fired at once without the fix.

## Attacks

A tester found that the fix made the clock lose up to a second at each failed input: a source that undoes a turn replays its own earlier turns, and took their readings for new ones. It now keeps its estimate meanwhile (`App::redo`).
In the case's `through_failed_inputs`, 0.6 s had counted as 0.00 s.
