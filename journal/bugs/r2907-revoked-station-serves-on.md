Fixed. **R2907: a closed session serves beside its restored copy, through a station that was revoked while it ran.** No disk is harmed, and the operator gives no flag that accepts a risk to either the revocation or the restore.

- **Promise.** [Only one copy runs](../../docs/saving.md#only-one-copy-runs), and a closed session never runs again. "Outside it" excuses only a false `--…-will-never-run`. `close --force --json` says that the session is closed.
- **Trigger.** One partition leaves a crew in touch with `farm/2` alone, which the other hosts reach too. The operator revokes `farm/2` while it runs and answers, as [stations.md](../../docs/stations.md#replacing-one) says to. The command exits with 0. The session, which seems silent, is then closed by force and restored.
- **Harm.** The original goes on acknowledging inputs for as long as the partition lasts, and the copy does too. By reading, it also calls its services, and what it acknowledged is deleted when the partition ends.
- **Cause.** `ensure_station_may_go` (`cli/src/commands/cluster/revoke.rs`) asks for the operator's word only about a silent station, as if one that answers would learn of its revocation. It never does: hosts that have the new version refuse its credential, and do not send it that version.
  Neither their refusals nor its own `.leaving` mark keep it from noting. Later commands ask only `farm/1`, and the crew, which has not heard either, needs only one station.
- **Fix.** After its last check, and before it signs, `revoke station` has the station *withdraw*: store a file, and ignore every note, grant and read from hosts for good. It still answers operators, and lets other stations copy its records.
  The command goes on only once the station says that the file is synced. Telling it after signing would leave a moment in which the revocation can spread, and the station no longer be reached.
- **Cost.** A command that is killed between the two leaves a station that serves nothing and is not revoked. Recoveries wait for it until the command is repeated. Its log says so, and `status` does not.
- **Left.** The call is new, so a cluster that is still at version 6 revokes as before. A station that is put back on a disk from before it withdrew can serve a cut-off crew again.

Found by a model, from the last paragraph of [modelling-vouches.md](../modelling-vouches.md), which takes this to need a false `--will-never-run`. The control leaves the revocation out, and the original then stops.

Only the case tests it.

    audit/cases/run R2907
