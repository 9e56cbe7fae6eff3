Fixed. **R905: an outage of both stations ended every client for good, as `fell_behind`, and dropped its outputs.**

## How it showed
The tester of recovery and stations cut a site's power while the hosts stayed up. The app sent outputs on a timer. Once those reached 32 MiB, which takes about 9 minutes at the reference rate, each client was removed.

## Cause
A source that no station answers withholds every message, but it went on running timers. It also counted that time towards the 10 s after which a client is taken to have stopped confirming.
By reading, timers' effects piled up to their limit of 256 in the same way.

## Fix
A source runs no turns once no station has answered it for 0.5 s (`source/station_outage.rs`). Each client's 10 s start again when that ends.

Silence alone is not enough to go by, since a new source does not know which stations are relied on until one answers. So it also stops if its first note takes 0.5 s.
Each source of a long outage could still add that much, so one that finds 4 MiB of outputs or 64 effects waiting runs no turn before its first note.

## Cost
Timers are late by the length of such an outage, as they are when no host is in range. With that much waiting, the first turn after a move waits for a round trip to a station.

## Test
`audit/cases/run stations_outage_ends_clients`.
