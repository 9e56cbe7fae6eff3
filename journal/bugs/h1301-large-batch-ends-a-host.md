Fixed. **H1301: a host exited if one round wrote more than 128 MiB to its log.**

Noticed by reading, while other bugs were being fixed. It was reproduced only against the store.

## Cause
One round's writes of all sessions form one batch, which has to fit in a segment. Each session may add 16 MiB, and a host 512 MiB.

## Fix
The store splits such a batch by session. Each session's writes still survive together or not at all, and the ticket is reported after the last.
A source now stops running turns at 32 MiB of unsynced log, however large `log_cache_kib` is. Before, one session could have filled a batch.

## Cost
None with the default settings, which stop it at 18 MiB.

## Test
`a_batch_that_is_oversized_only_with_all_its_sessions_is_written` in `store/tests/log/stories.rs`.
