Fixed. **O1202: after `retire --force` by a bare majority, one old disk still costs a confirmed revocation.**

- **Promise.** A bare majority confirms a change only once a station has stored it, so "no single disk can cost a confirmed change" (docs/changing-a-cluster.md).
- **Trigger.** Host 2 is down, and the stations still have credentials of the old key. `retire --force` exits with 0. Host 0 falls silent, host 1 returns on an old disk, and host 2 returns. The stations are up throughout.
- **Harm.** Hosts 1 and 2 accept the retired key. A second operator's `revoke` with it exits with 0, and is dropped when host 0 returns.
- **Cause.** `retire` ignores the result of `spread_through_stations`, unlike `apply` and `revoke`. The retirement cuts off the stations, so none passes it on. It should exit with 1.
- **Runs.** 3 of 3. The control, with renewed stations, passed 3 of 3.

Found by the tester of keys and services. Test: `audit/cases/run retirement_that_no_station_has`

## Fix
`retire` confirms its version by the same two rules as `revoke`: a majority has it, and so does a station if that majority is bare. It can be repeated until then ([O1302](o1302-retirement-without-a-majority.md)).

## Cost
`retire --force` by a bare majority exits with 1 until a station has been renewed, or one more host answers. The set-up of `host_misses_a_retirement` now expects that status.
