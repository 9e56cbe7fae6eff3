Fixed. **T1751: if both stations restart while a crew is out of reach, revoking or emptying one makes that session wait for an operator.**

- **Promise.** stations.md: a station that is `up` could serve the site alone. That page does warn that a session which has not run since a revocation needs your word, but for a recovery, and this crew needs none.
- **Trigger.** Both stations restart on sound disks while the crew is frozen, and are `up`. One is revoked with no flag, and the crew returns.
- **Harm.** The session is not served, and asks for `add-stations --disks-are-current`. Nothing is lost.
- **Cause.** By reading, that of T1715: since the fix of O1613, copying a whole record ends no doubt. `Stations::need_an_operator` then holds.
- **Runs.** 3 of 3, and once with a new disk in place of the revocation. Both pass on the build before that fix. The control restarts one station.

Found by the tester of the fixes to stations and commands.

    audit/cases/run replacing_a_station_stops_a_session

## Fix
That of [T1715](t1715-station-that-is-up-cannot-serve-alone.md).
