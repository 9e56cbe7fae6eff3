Open. **H34: a service whose handshakes all take over 2 s gets no effect.** Nothing is lost, and the effects are sent once it is faster.

## How it showed
Found by a tester of the fix of [H22](h22-slow-handshake-wedges-effects.md), with a handshake of 2.5 s.

## Cause
Every attempt is allowed 2 s to connect.

## Fix
None has been tried. Left to try: allow more after each attempt that runs out.

## Cost
None.

## Tests
Expected to fail: `handshake_of_2500_ms` in `audit/cases/slow_handshake_wedges_effects.py`.

## Attacks
None, since there is no fix.
