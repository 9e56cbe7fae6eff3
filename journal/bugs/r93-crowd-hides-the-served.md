Fixed. **R93: with more than 64 clients calling, a move cut off some that were being served, and a session never reopened after a power cut.** After a rollback, it served without acknowledged inputs whose client was present.

## How it showed
Found by a tester of the clients, on real hosts. Sixteen clients were served and 80 waited, as `too_many_clients` tells them to.
After a power cut the session waited for clients 3 and 9 to confirm its log, although both were calling. After a planned move, some of the sixteen were told `unreachable`.
With every disk put back and 70 newcomers calling, the objection of a client with 30 more notes was never heard, and the old log was confirmed.

## Cause
A member kept the hellos of the first 64 clients that it heard, and dropped all others. A new member filled those places in the order of arrival, and only silence freed one.

## Fix
A member always keeps the hello of a client that its ledger has, or that has a seal. One that was dropped before the ledger was loaded comes again within 100 ms.
It keeps up to 1,024 in all before it drops a stranger's, so that those who wait are told the true reason.

## Cost
A crowd costs its source a pass over its hellos in each poll, which were at most 64 and can now be over 1,024, and a follower's report lists as many. That has not been measured. No message changes.

## Tests
`no_crowd_keeps_the_connected_clients_from_confirming_a_recovery`, which has 1,030 strangers, and `every_client_of_a_crowd_is_told_that_the_session_is_full` fail without the fix.
`nor_does_it_hide_a_client_that_joined_in_what_a_rollback_has_lost` fails if a seal does not count. The tester's own cases, of a power cut, of six moves and of a rollback, now pass.

## Attacks
A tester ran 16 served and 80 waiting clients through a power cut and six moves on real hosts, and all 16 were served. With every disk put back and 70 newcomers, the objection was heard and the session was disputed. A crowd of over 1,024 was not tried.
