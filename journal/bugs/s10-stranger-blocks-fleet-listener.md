Fixed. **S10: 256 slow connections stopped a fleet's labs from starting.**

## How it showed

Found by the independent review of `171906a`.

`audit/cases/network/stranger_blocks_fleet_listener.py` sends a byte on each every 3 s.

## Cause

The listener accepted no more than 256 at once, and its timeout began again with each byte.

## Fix

It uses the HTTP server's rule: a new connection is accepted, and the oldest of the address that has most is closed.

## Cost

One more descriptor for each handshake in progress.

## Tests

`connections_that_never_finish_their_handshakes_keep_no_machine_out` printed "the machine was not heard" without the fix. In the first case the second machine is now heard.

## Attacks

The first case was run again. It passes, and fails on the unfixed build. Nothing else was tried.
