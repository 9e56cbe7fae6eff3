Fixed. **R1360: a station that restarted on an old disk could lose a grant, a refill or a copy for good.**

Found by a developer, by comparing the code with the model of the stations' rules. It was not shown with real processes.

## How it showed
- A station that was put back after a recovery copied the other's facts, but not its grant. Once the other was down, it noted for the crew that the recovery had shut out.
- Copying the grant is not enough if the station restarts and catches up before the other has granted.
- A refill or a copied page that was delayed past a restart made the station whole or current with what it had known before.

## Cause
No message said which start of a station it was for, and grants were not copied.

## Fix
A station draws a number at each start. Refills and pages name it. Once every station has granted a generation, each must confirm that it is still in the same start.
A station that copies a later generation takes the one just before it. That shuts out the same crews, and leaves the station to judge the grant by its own mark.

## Cost
A recovery takes one more round trip to the stations.

## Tests
`grants_count_only_once_every_station_has_confirmed_that_none_has_restarted_since`, `a_grant_that_is_copied_shuts_earlier_generations_out_and_grants_nothing`, `a_refill_counts_only_for_the_start_that_its_source_has_seen`,
and `a_page_counts_only_for_this_start_and_for_the_stations_that_its_sender_has_copied`.
