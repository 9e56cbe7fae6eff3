Fixed. **O30: a headset that was downloading was told `closed` with half of its outputs,** and so was any client that returned after a close, whatever it lacked.

## How it showed

Found by a tester of the clients and connectors.

Its terminal stalled for 3 s during a close. It came back, was served for 9 s, and was ended with 730 of 1,401 outputs. The case is `audit/cases/closing/closed_without_its_outputs.py`.

## Cause

The close gives a silent client up after 2 s ([O11](o11-close-loses-outputs.md)). The closed session was then deleted 10 s later, whoever was collecting outputs, and its tombstone answered `closed` to everybody.

## Fix

The 10 s count from when a client last collected outputs, and a closed session moves on while one does. Only `--force` or a restore cuts that short.

A tombstone keeps the last output of each client that has not confirmed it, and the numbers of those that were dropped or may not have heard of a late failure (`ledger/undelivered.rs`). A client that has fewer is told a new reason, `discarded`.
So is every client if the tombstone cannot tell: more than 64 would be listed, or the close was forced without a source.

A close still does not wait for a client that stays away, since one that has gone for good would hold up every close.

## Cost

A new final reason for clients, and up to about 1 KB in a tombstone. A closed session keeps its hosts for as long as a client downloads.

## Tests

The case had about half of the outputs without the fix. The stories are `a_client_that_returns_after_the_deletion_is_told_closed_only_if_it_has_all_its_outputs`,
`a_client_that_never_heard_of_a_late_failure_is_not_told_closed_after_the_deletion` and `a_closed_session_stays_through_handovers_for_a_client_that_has_returned_for_its_outputs`.

## Attacks

A tester found four holes with real processes, which are now closed. `closed` was still said to:

- a client whose acknowledged input a recovery had lost, after a forced close or an accepted loss. It is now told `lost` by a source and otherwise `discarded`, as is every latecomer to such a session's tombstone (`a_client_whose_input_a_recovery_lost_is_not_told_closed`);
- a client for which a restored session held outputs, but which had not joined it (the case's `restored` and `restored_and_deleted`);
- a client that lacked the report of a failed input (`a_client_that_never_heard_that_its_input_failed_is_not_told_closed_after_the_deletion`).

And a follower that restarted in a closed session deleted its copy and ended a downloading client as `discarded` (`follower_restarts`). A client now believes a tombstone's `discarded` only if no source serves it, which takes 1.8 s.

A download in a closed session went through a moving sky, a killed source and a restarted terminal. If all of its hosts restarted, they deleted it: [O49](o49-restart-ends-a-download.md).

A second tester forced a close with no source, and the client was told `discarded`. While a member that missed a close stays cut off from its peers, but still answers a client, that client is told only `unreachable`. It was told `discarded` 0.3 s after the link returned.
