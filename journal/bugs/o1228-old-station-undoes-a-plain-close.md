Fixed. **O1228: a close that one station recorded is still undone with no operator, if that station's disk is old and not empty.**

- **Promise.** A close is final. docs/promises.md lets only `--accept-loss` undo an ending that stations forget. This is the rest of O904, and is akin to the open part of R901. docs/stations.md warns against restoring stations together with hosts.
- **Trigger.** `session close` exits with 0 while farm/2 is down. The hosts and farm/1 go back to backups. farm/2's disk is unharmed.
- **Harm.** The closed session serves again.
- **Cause.** A plain close is written at any one station, and an old record counts as whole.
- **Runs.** 4 of 4. The control always passed.

Found by the tester of the stations' and commands' fixes.

## Fix
Every command that ends a session goes through `Operator::record_end`. That writes at every station of the site, and then asks each whether it has restarted since. `close`, plain, forced or repeated, exits with 0 only if all have it.
The closing of an abandoned founding and a takeover make the same check. The rule by which one station and a crew's majority made a forced close is deleted.

A source still closes its session while a station is down, and tells its clients. Until that station returns, putting back every station that has the close, together with the hosts, undoes it. Nobody who answers then knows better, and the command has said so.

## Cost
While a station is silent, `close` exits with 1 and must be repeated. Each close takes two more round trips to the stations, and a takeover one for each site.

## Test
`audit/cases/run O1228`, and `a_station_that_restarts_or_falls_silent_after_a_write_does_not_count`.
