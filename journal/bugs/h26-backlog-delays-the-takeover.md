Fixed. **H26: a headset that connected again was served only once it had uploaded its whole backlog.** On a slow link that kept dropping, it was never served.

## How it showed
Found by a tester of the clients and connectors. With 4.5 MB to send at 2 Mbit/s, and a drop every 10 s, not one input was saved in 50 s.

## Cause
Since [O16](o16-live-headset-displaced.md)'s fix, a new connection takes over its token only once it has answered a ping. That answer waited in TCP behind up to 8 MiB of repeated inputs.

## Fix
The client pauses after 16 KiB until the new connection is served, and the protocol's page asks that of every client.
Holding `opened` back until the ping has been sent would not do, since the ping follows a host's answer, and no host may be in reach.

## Cost
The rest of a backlog starts a few round trips later. A client that was written to the earlier page still has the bug.

## Tests
`the_link_drops_every_ten_seconds` in `audit/cases/handovers/backlog_delays_the_takeover.py`, which failed without the fix.

## Attacks
Someone else had the JavaScript client send 900 kB a second through 14 faults: restarts of its terminal, alone or with a host, and fades, with up to 0.6 s of delay. Every input was acknowledged and answered.
