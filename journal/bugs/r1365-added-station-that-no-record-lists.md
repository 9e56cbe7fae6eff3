Fixed. **R1365: a recovery does not miss an added station that no remaining record lists.**

Found by a developer, with the model `replicas`. It was not shown with real processes.

## How it shows
farm/2 is down while farm/3 is added, and farm/1 and farm/3 note. Then the hosts go back, farm/1 goes back to before the addition, and farm/3 is revoked or emptied. The session serves without the inputs that those two had noted.
The fault model does not exclude this, since farm/3 was not put back and farm/2 was only down. The model's `is_addition_forgotten` hides the form with an emptied station.

## Cause
`has_lost_a_record` looks only at the stations that some record lists.

## Fix
A recovery counts every station that the hosts' configuration names, revoked or not (`station/losses.rs`). Two things keep that from stopping plain power cuts:
- An announcement and a refill record every revoked station, and not only those that the record listed.
- `add-stations` marks a new station's directory as its first. A record that is not whole there has never been relied on. Damage removes the mark.

The model now excuses a forgotten addition only if the crew that acted did not know of it.

## Cost
A station that got a new disk before a session had ever heard of it now makes that session's recovery wait for an operator's word.

## Test
The story `a_recovery_waits_for_a_revoked_or_emptied_station_that_no_record_lists`, and the model's `a_station_is_missed_although_no_record_lists_it`.
