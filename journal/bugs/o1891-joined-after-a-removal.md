Open. **O1891: in a restored session, the app can get `joined` for a client that has just expired, and that stays removed.** That is a false event. No input or output is lost.

Found by the lead, in 2 of [50,000 fresh seeds](../simulator-excuses.md#version-6). It has not been shown on real processes.

## Cause
By the two histories. A client of the original connects just as its time runs out. `Expired` is logged and the app is told of the removal, and then the `Joined` that was already queued runs.
The ledger ignores it, as `3b93b6a9`'s did. By reading, `presence.rs` then tells the app of the removal again.

## Fix to try
Drop a queued `Joined` whose client has been removed and not readmitted.

## Test
`a_client_that_expires_as_it_joins_is_not_announced_to_the_app` is expected to fail. `statite sim --seed 8420022237 --harsh` is the other.
