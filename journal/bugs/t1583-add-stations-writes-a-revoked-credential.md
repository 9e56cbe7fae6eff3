Fixed. **T1583: once a new station's credential has been revoked, every `add-stations` writes another that is revoked.**

- **Promise.** `add-stations` writes credentials for the stations that a site lacks, and can be repeated (stations.md).
- **Trigger.** The credential is revoked before its station has been listed, and the command is repeated.
- **Harm.** The command says to start the station, which exits because its credential is revoked. Nothing says that the earlier file is the reason.
- **Cause.** `new_stations::issue` renews any credential that it finds, without asking whether that is revoked.
- **Runs.** Case `add_stations_writes_a_revoked_credential` failed in 3 of 3 runs, and its control passed in all.

Found by the tester of the operator's tools.

## Fix
A revoked credential is replaced, and not renewed.

## Cost
None.

## Test
`audit/cases/run T1583`, which failed without the fix.
