Open. **O1228: a close that one station recorded is still undone with no operator, if that station's disk is old and not empty.**

- **Promise.** A close is final. docs/promises.md lets only `--accept-loss` undo an ending that stations forget. This is the rest of O904, and is akin to the open part of R901. docs/stations.md warns against restoring stations together with hosts.
- **Trigger.** `session close` exits with 0 while farm/2 is down. The hosts and farm/1 go back to backups. farm/2's disk is unharmed.
- **Harm.** The closed session serves again.
- **Cause.** A plain close is written at any one station, and an old record counts as whole.
- **Runs.** 4 of 4. The control always passed.

Found by the tester of the stations' and commands' fixes.

    audit/cases/run old_station_undoes_a_plain_close
