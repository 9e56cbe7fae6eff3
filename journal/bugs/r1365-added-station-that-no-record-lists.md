Open. **R1365: a recovery does not miss an added station that no remaining record lists.**

Found by a developer, with the model `replicas`. It was not shown with real processes.

## How it shows
farm/2 is down while farm/3 is added, and farm/1 and farm/3 note. Then the hosts go back, farm/1 goes back to before the addition, and farm/3 is revoked or emptied. The session serves without the inputs that those two had noted.
The fault model does not exclude this, since farm/3 was not put back and farm/2 was only down. The model's `is_addition_forgotten` hides the form with an emptied station.

## Cause
`has_lost_a_record` looks only at the stations that some record lists.

## Fix to try
Count every station in the hosts' configuration. Alone, that would make a power cut just after `add-stations` need an operator, and every power cut of a session that was founded after a revocation.
So the announcement must also record the revoked stations, and a new station must show that it has had no earlier disk. That was not tried.

## Test
The story `a_recovery_waits_for_a_revoked_station_that_no_record_lists`, which is expected to fail.
