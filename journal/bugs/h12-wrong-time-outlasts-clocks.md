Fixed. **H12: a time on which wrong clocks had once agreed outlasted them.** Hosts refused everybody, or followed the wrong sky, until they were restarted.

## How it showed

Found by the independent review of `171906a`.

`clock_jump_locks_out.py` and `clocks_right_again.py`, in `audit/cases`, make several clocks wrong together for a few seconds.

## Cause

Clocks were compared once for each connection, and old readings outvoted new ones. By a time far ahead every host had expired, so it was neither connected nor believed. The sky's time was corrected only once.

## Fix

While a process's clock, or that of a host that asks it, differs from the agreed time, it asks four hosts every second, and a host dials its neighbours. A host that seems to have expired is asked before it is refused,
and is believed if it has not expired by the asker's own clock. Only readings of the last 3 s can overturn the agreed time. The sky and the stored time follow that.

Nothing tells clocks that have been set right from clocks that have gone wrong together. So a new time is taken once it has stood for as long as the old one had, or for ten minutes.

## Cost

Most clocks going wrong together for longer than that now moves the sky, until they have been right again for as long. It did not before.
A host with an expired credential is refused after 2 s, and not at once. A question about the time carries the asker's clock. An idle host wakes once a second.

## Tests

`hosts_that_agreed_on_a_wrong_time_serve_again_once_their_clocks_are_right` printed "gave up waiting until the load is served" without the fix. Two tests in `net/src/clocks.rs` have the rule.
All three first cases now pass. In `boot`, the client has no service for 0 s of 84.

## Attacks

The three first cases were run again on a busy machine, and the test with processes four times. The rule was read for a way in which one host, or expired ones, could move the time, and none was found.
A wrong time on which hosts agreed still ended good tokens at a terminal for good; O17 has that and its fix.
