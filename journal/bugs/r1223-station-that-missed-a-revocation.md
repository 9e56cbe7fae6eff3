Fixed. **R1223: a power cut that harms no disk needs an operator if a third station missed a revocation.**

- **Promise.** Promise 17. docs/stations.md excepts only a session that has not run since the revocation.
- **Trigger.** Of three stations, farm/3 is down when farm/2 is revoked. The session runs on for 5 s. The power fails, and the hosts, farm/1 and farm/3 return on their own disks.
- **Harm.** The session waits for `--disks-are-current`.
- **Cause.** `has_lost_a_record` takes the union of all records' lists. farm/3's still names farm/2, although farm/1's shows that a source has made up for it.
- **Runs.** 3 of 3. The earlier build passes. The control always passed.

Found by the tester of the stations' and commands' fixes.

    audit/cases/run station_that_missed_a_revocation

## Fix
A record remembers which revoked stations a refill took out of its list. One such record makes up for that station, whatever the others list. The file of records is now version 3.
