Open. **O121: if an app's timers go on producing more than its only client's link can carry, that client's inputs are never run.** It is told of congestion, and nothing is lost.

## How it showed
Found by a tester of an earlier fix.

A command printed 6.4 MB a second until its next line, to a headset on 20 Mbit/s. That line was not acknowledged in 90 s.

## Cause
A client's inputs wait while it has over 4 MiB unconfirmed, and timers run whenever it has under 16 MiB. Before [O104](o104-command-outruns-its-client.md) was fixed it was ended for good, which was worse.

## Fix
None has been tried. Turns could go on waiting until the client is under 4 MiB and its inputs have come.

## Cost
None.

## Tests
Expected to fail: `audit/cases/slow_client_is_never_served.py`.

## Attacks
None yet.
