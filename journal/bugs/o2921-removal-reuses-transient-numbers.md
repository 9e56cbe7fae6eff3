Fixed. **O2921: a client that joined afresh after it had expired got different transient outputs under numbers that it had already had.**

Found by a model, by reading. It takes no fault: a headset is away for `client_expiry`, or falls behind, and each track then started again at 1.

## Cause
`Clients::remove` dropped the account with its `TrackCounts`.

## Fix
The ledger keeps them, and the reopened account goes on from there, counting the broadcasts that it missed.
A client can be removed by any entry, on replicas of either version. So the ledger keeps them only after `Note::KeepTracks`, which goes into the first entry with a transient output at version 7.
A jump in the numbers at readmission would have needed nothing kept, but they would no longer count what the app has sent.

## Cost
One note for each session with live data, and a few bytes for each removed client and track. A client that is removed before that note still starts again at 1.

## Tests
`audit/cases/run O2921`, and the story `a_tracks_numbers_go_on_for_a_client_that_joins_afresh_after_it_has_expired`.
