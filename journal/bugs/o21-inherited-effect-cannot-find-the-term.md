Fixed, where the site has stations. **O21: a restored session's effects could wait for ever on a service that does not say which term it has seen.** Nothing was lost, but no later effect was sent.

## How it showed

Found by a tester of an earlier fix.

It was found by reading the fix of O6. The service rejects old terms, puts no number in `Statite-Stale-Term`, and keeps no position. The original has called it after a recovery that the restore
did not know of: the original was recovered later and still owed effects, or it was out of reach.

## Cause

An inherited effect then counts upwards by one term in 100 ms, from the start again on each new source. A recovery raises a term by far more than that can reach.

## First fix

While an inherited effect is unanswered, the copy's source asks the other hosts over its site, once a second, which term the original has reached (`source/ancestors.rs`). Only a confirmed crew's log or tombstone counts.

Larger steps would pass the original's term, and the service would then reject the original for ever, which is O6 and is worse. Sending the effect under the copy's own id would make a service that counts by session apply it twice.

**That left open:** the original is over another site, in another cell or out of reach, or its recovery is never confirmed. Left to try: asking every host, through the other cells too.
Since [R43](r43-restore-repeats-a-rejected-effect.md) a suspended original sends no effects, so only its question about the position, after a recovery, still raises its term at the service. Two ways round that were considered, and not built.
Asking under an old term would leave the recovery waiting on a service that rejects the question. Not asking would let a log that was put back be resumed with keys that the service has seen.
A service avoids it by putting the term that it has seen in that header.

## Cost

Two messages between hosts.

## Tests

`an_inherited_effect_is_answered_after_the_original_has_been_recovered_though_the_service_names_no_term` waited in vain for the answer without the fix.
`an_inherited_effect_gets_past_a_service_that_does_not_say_which_term_it_has_seen` has no hosts to ask, and still failed.

## Attacks

Only read. A stated term can only raise the one in use, and comes only from a confirmed crew. A source does not ask its own host, so another in range must know the term.

## With stations
A restore reads the original's latest term from its [stations](../endings-at-stations.md), wherever its hosts are. After that the original cannot raise it at the service: the marks vouch for its log, so a recovery no longer asks for the position.

`a_session_that_has_given_up_its_state_is_recovered_without_its_service` demands that. The test that still failed had the caller guess a term with nobody to tell it, and is deleted.
