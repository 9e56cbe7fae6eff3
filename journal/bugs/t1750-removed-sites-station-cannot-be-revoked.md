Fixed. **T1750: once a removed site's stations are switched off, revoking them in order is refused, whatever flags are given.**

- **Promise.** changing-a-cluster.md: revoke a removed site's stations when you switch them off.
- **Trigger.** Remove a site, stop its stations, and run `revoke station mill/1 --will-never-run --discard-records`.
- **Harm.** It waits for 10 s and exits with 2, advising `add-stations` for a site that is gone. Nothing is lost, and the other order works.
- **Cause.** The fix of O1607 demands a station that is sure to stay. `ensure_station_may_go` exempts a site that is not in the sky only for its last station.
- **Runs.** 3 of 3. It passes on the build before that fix. The control revokes `mill/2` first.

Found by the tester of the fixes to stations and commands.

    audit/cases/run removed_sites_station_cannot_be_revoked

## Fix
[That fix](o1607-rival-revocations-of-silent-stations.md) was undone, and O1607 was fixed in another way.
