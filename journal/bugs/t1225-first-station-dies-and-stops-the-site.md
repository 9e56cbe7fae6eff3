Fixed. **T1225: one station that dies while a site gets its first two stops the site's sessions.**

- **Promise.** Promise 11, and docs/stations.md: sessions are served throughout `add-stations`.
- **Trigger.** farm/2 answers `add-stations`, and is killed before farm/1 is started. The command lists both and exits with 0.
- **Harm.** Clients are refused while farm/2 is down. `session show` says that it waits for farm/1, which is well.
- **Cause.** `await_stations` needs only one answer from each, at any time. farm/1 now notes nothing until it has copied farm/2 since being listed, and a refill with no whole record needs every station.
- **Runs.** 3 of 3. The earlier build passes. The control always passed.

Found by the tester of the stations' and commands' fixes.

## Fix
The trigger is gone: [no site serves before it has stations](../no-sites-without-stations.md), so adding the first two can stop nothing. That is no gain in availability. Such a site's sessions wait for both stations, as every recovery does.

## Test
The case keeps its fault and its demand, at a site that has one station and gets two more.

    audit/cases/run first_station_dies_and_stops_the_site
