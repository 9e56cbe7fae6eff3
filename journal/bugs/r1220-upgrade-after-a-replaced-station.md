Fixed, as far as the earlier records allow. **R1220: at a site that once replaced a station, the upgrade leaves sessions waiting for an operator.**

- **Promise.** CHANGELOG.md gives the upgrade as a stop and a start, and promise 17 says that this needs nobody.
- **Trigger.** On the earlier build, revoke a station and add its replacement. Any time later, stop everything and start the new build.
- **Harm.** A session from before the revocation stays `unconfirmed` until `add-stations --disks-are-current`. The changelog does not say so. Nor does it say that a site whose stations were all revoked, which the earlier build served, is no longer served even on that word.
- **Cause.** The earlier build never took a revoked station out of `StationRecord::stations`. `has_lost_a_record` takes that number for a revocation since the last note.
- **Runs.** 3 of 3 from the archive, and 1 of 1 with the two binaries in turn. The earlier build reopens the same data. The case needs `files/replaced-station.tar.xz`. The control always passed.

Found by the tester of the stations' and commands' fixes.

    audit/cases/run upgrade_after_a_replaced_station

## Fix
A replacement's record lists a later station and skips the revoked one, so its source knew of the revocation. The migration to version 3 marks it as [making up for that station](r1223-station-that-missed-a-revocation.md).

No fix is possible if no station was added after the revocation. The earlier build then wrote the same records whether or not the session had run since, and one that had not may have lost what the revoked station noted (R901).
Such a site needs `cluster add-stations --disks-are-current` once after the upgrade.

## Test
The case, and `an_earlier_builds_record_makes_up_only_for_revoked_stations_that_its_list_skips`.
