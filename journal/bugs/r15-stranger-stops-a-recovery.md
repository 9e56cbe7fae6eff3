Fixed. **R15: any token holder stopped a recovery for everyone,** by claiming an input though it never joined, or by naming ever higher terms.

## How it showed
Found by the independent review of `171906a`.

A session stayed disputed, or deposed each new source. One hello could lift the term to 2^59.

## Cause
A hello was believed without proof.

## Fix
Each emission carries a seal over its client and term, keyed by the founders' identities, which every disk of the session holds and no client sees. Only a sealed term lifts a source's. A client that the log does not know needs a seal to dispute it.

A bare claim still counts from a client that has joined, or if no client has. A restarted headset has no seal, and not believing it would turn a refusal into a loss. An operator can bar that client, and it then stops nothing.

## Cost
Eight bytes in each hello and emission. A restarted headset whose very joining was lost can no longer dispute the log.

## Tests
`a_barred_client_cannot_keep_a_recovered_session_from_reopening` and `a_barred_client_that_names_ever_later_terms_cannot_keep_a_recovered_session_from_serving`, which were first cases,
`a_client_that_never_joined_cannot_hold_up_a_recovery_by_its_word_alone` and `a_client_that_joined_after_the_recovered_log_ends_disputes_it`. `audit/cases/recovery/stranger_stops_a_recovery.py` now passes.

## Attacks
Both first stories are here with their demands unchanged, and the case passes again. Anyone with a token can still join first and lie later, until an operator bars that client.
