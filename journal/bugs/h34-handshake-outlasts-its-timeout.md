Fixed. **H34: a service whose handshakes all took over 2 s got no effect.** Nothing was lost.

## How it showed
Found by a tester of the fix of [H22](h22-slow-handshake-wedges-effects.md), with a handshake of 2.5 s.

## Cause
Every attempt was allowed 2 s to connect.

## Fix
An attempt that runs out of time to connect doubles that time for the next, up to 32 s. Any other outcome, or running out of those, sets it back to 2 s.

## Cost
Each connection to such a service begins with an attempt that is too short. A service that drops all packets for a while can be found some seconds later than before, since the system repeats a long attempt's first packet ever more rarely.

## Tests
`handshake_of_2500_ms` in `audit/cases/effects/slow_handshake_wedges_effects.py` failed with "the effect was not sent" without the fix.

## Attacks
A tester's service with handshakes of 10 s got its effect after 25 s. With 18 s, and idle connections closed after 5 s, it got none in 170 s, because the handover of [H39](h39-source-cut-off-from-its-service.md), as first made, came during each attempt that was long enough. The case only lost its mark.
