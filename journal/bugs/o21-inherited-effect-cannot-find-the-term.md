Open. **O21: a restored session's effects can wait for ever on a service that does not say which term it has seen.** Nothing is lost, but no later effect is sent.

## How it showed

Found by a tester of an earlier fix.

It was found by reading the fix of O6. The service rejects old terms, puts no number in `Statite-Stale-Term`, and keeps no position. The original has called it after a recovery that the restore
did not know of: the original was recovered later and still owed effects, or it was out of reach.

## Cause

An inherited effect then counts upwards by one term in 100 ms, from the start again on each new source. A recovery raises a term by far more than that can reach.

## Fix

None. Larger steps would pass the original's term, and the service would then reject the original for ever, which is O6 and is worse. Left to try: the copy asks the original's hosts for their term.
A service avoids it by putting the term that it has seen in that header.

## Cost

None.

## Tests

`an_inherited_effect_gets_past_a_service_that_does_not_say_which_term_it_has_seen` is expected to fail.

## Attacks

None yet.
