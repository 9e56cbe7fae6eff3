Partly fixed. **O1942: `resume --accept-loss` can reopen for good a session that `bf8c219` or an earlier release closed.** A close is meant to be final. [O915's fix](o915-upgrade-ends-a-reopened-session.md) caused this, and its author found it by reading.

## Trigger
Backups from before the close are recovered at a site without stations, as happens in the upgrade. An operator accepts their loss. Every host with a tombstone is away until then.

## Harm
The session serves, as it did under `3b93b6a9`. There the first tombstone to return stopped it. Now the tombstones take it for a session that `bf8c219` reopened, and give way.
No data is lost, but clients that were told `closed` and clients that are served disagree for good.

## Cause
A crew remembers only the latest recovery whose loss was accepted, and a reopened session may need that flag again after the upgrade. So any consent had to count for every recovery from before stations.

## Fix
This release draws the term of a recovery without stations from beyond 2⁴⁷, and only a recovery below that can have reopened a session. An earlier release would need 32,768 recoveries of one session to get there.
Stations' generations are set apart in the same way.

| Option | Why not |
|---|---|
| A field in the crew for the earlier consent | Crews are in log entries, which are not converted |
| A field in the metadata, set by the conversion | It must follow the session to each new member, by a note and the ledger, and back into the metadata for hosts that have no ledger yet. Wherever it was missing, a tombstone would end a session that is serving. It was not built |
| Recover nothing before there are stations | `add-stations --disks-are-current` needs the recovered crew to seed its mark |

## What is left
The backups were first started under an earlier release, and were not resumed under `bf8c219`.

- If the consent is given under this release, the second option above would tell the histories apart.
- If it was given under `193c9407` or `3b93b6a9`, the crew is the same as that of a reopened session which needed the flag again. Their conversion dropped the list of consents that `bf8c219` kept.

The remedy is to close the session again.

## Test
`backups_that_are_recovered_before_there_are_stations_cannot_give_up_a_converted_close`, and the flaw `NewRecoveryLooksOld` of the model `converted_closes`. It has not been shown on real processes.
`it_stands_against_backups_that_the_earlier_release_had_only_started`, in the model and in `node/tests/doubted_closes.rs`, is expected to fail.
