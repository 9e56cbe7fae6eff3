Fixed. **O1942: `resume --accept-loss` could reopen for good a session that `bf8c219` or an earlier release closed.** A close is meant to be final. [O915's fix](o915-upgrade-ends-a-reopened-session.md) caused this, and its author found it by reading.

## Trigger
Backups from before the close are recovered at a site without stations, as happens in the upgrade. An operator accepts their loss. Every host with a tombstone is away until then.

## Harm
The session serves, as it did under `3b93b6a9`. There the first tombstone to return stopped it. Now the tombstones take it for a session that `bf8c219` reopened, and give way.
No data is lost, but clients that were told `closed` and clients that are served disagree for good.

## Cause
A crew remembers only the latest recovery whose loss was accepted, and a reopened session may need that flag again after the upgrade. So any consent had to count for every recovery from before stations.

## Fix
A crew now also remembers what `loss_accepted` was when it was read from an earlier release's record (`earlier_loss_accepted`). Only that consent can give up a close.

| Option | Outcome |
|---|---|
| Draw this release's recoveries from beyond 2⁴⁷, and count only those below | The first fix. It missed backups that the earlier release had started and not resumed. The field makes it needless, so it is gone |
| A field in the crew | Chosen. It was first rejected since entries are not converted. But each entry begins with its version, so one function can read both forms (`earlier_crew.rs`), and the crew is already carried to every member, census and tombstone |
| A field in the metadata, set by the conversion | It must follow the session to each new member, by a note and the ledger. Wherever it was missing, a tombstone would end a session that is serving |
| Merge the old recovery's gap with the new one when the loss is accepted | The list of gaps must stay exact, and that recovery's own entries are in the log |
| Recover nothing before there are stations | `add-stations --disks-are-current` needs the recovered crew to seed its mark |

## What no rule can tell
Suppose that the consent was given under `193c9407` or `3b93b6a9`, to backups that `bf8c219` had only started. The crew that those releases stored is then the same as that of a session which `bf8c219` reopened, and which needed the flag again.
Their conversion dropped the list of consents that `bf8c219` kept. Ending both would be O915 again, and cannot be undone, so both go on. The remedy is to close the session again.

## Test
`it_stands_against_backups_that_the_earlier_release_had_only_started` was expected to fail, and passes. The model `converted_closes` has the flaws `LaterConsentCounts` and `EarlierConsentIsForgotten`.
`audit/cases/run O915` shows that a true reopening still stands, on directories that `bf8c219` wrote. The bug itself was not shown on real processes.

## A second reading
A model that had not written the fix read it, the argument and the earlier releases' code, and ran nothing.

**The argument holds, and covers one more history than it names.** `bf8c219` listed its consents among a crew's gaps, and later conversions drop those. What is left is a recovery's term and the latest consent.
Nor does that term say which release drew it: `3b93b6a9` drew as low a one at a site without stations. So the close is also undone if that release both started the backups, before there were stations, and accepted their loss.
The model has a single earlier release, and so shows neither history.

**The changed tests are as strict.** The model now always allows backups that were only started, which it used to leave to a test that was expected to fail. The flaw `NewRecoveryLooksOld` went with its rule, and `LaterConsentCounts` breaks the same property.
`entries_of_versions_4_and_5_are_read_as_they_are` still compares every stored byte, and also demands that the added field is the old consent.
