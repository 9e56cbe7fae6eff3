Fixed from the moment that a source hears a real station. **R902: Revoked stations grant a rollback.**

Found by a review of the code and the journal, and then reproduced.

## How it showed
Both stations were revoked while down, and replaced. Hosts went back to before that, and the old machines came on before their replacements.
The session served 1 of 21 acknowledged notes, and went on doing so beside the real stations.

## Cause
The real stations accepted notes of a generation that they had never granted. That replaced the marks that proved the loss.

## Fix
A station that is relied on refuses such notes. The source asks for the grant only if its log descends from the mark, or an operator has accepted that loss.
Otherwise its crew recovers again, and is then behind the stations. Ranks cannot decide this, since any confirmed recovery outranks the mark.

## What is left
Until a real station is heard, nobody who answers knows better, and the session serves from the old log.

## Cost
A station whose disk is from before a recovery needs one more exchange before it notes again.

## Test
`audit/cases/run revoked_stations_grant_a_rollback`, and the story `a_station_that_did_not_grant_a_recovery_stops_it_unless_the_log_holds_its_mark`.
