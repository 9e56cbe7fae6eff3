Fixed. **H23: a client that was owed thousands of failures was never served again.**

## How it showed
Found by a tester of the clients and connectors.

A client had sent 2.1 million inputs, and an upgrade then failed 16,384 unfinished ones that alternated with others. It was told `unreachable` for good, and never heard of the failures.

## Cause
Each message to a client lists the failures that it may not know of. Each run of them took two whole numbers, so the list outgrew a datagram, which was dropped. Only a message that arrives shortens the list.

## Fix
A run is sent as its distance from the one before and its length, and runs are sorted first. The case's list now takes about 32 KiB. The limit on a datagram message is raised from 128 to 270 KiB.
That holds the most failures that a client can be owed, with their reasons and the largest output, for over 30 years at 4,000 inputs a second.

Sending the list in pages was considered. Acknowledgements and outputs would have to wait for the last page, and a process that takes over a token cannot take notice of a page until it has repeated the inputs.
A reliable stream would go on sending after the lease has ended.

## Cost
`Emit` has changed, in version 4 of the protocol. A peer can make a connection hold 4.2 MiB of incomplete messages, where it was 2. Until the client shows that it knows, every message still has the whole list.

## Tests
`after_nine_minutes_of_inputs` in `audit/cases/apps/failures_overflow_a_datagram.py`, which failed without the fix.
`the_most_failures_that_a_client_can_be_owed_fit_beside_the_largest_output` has the bound.

## Attacks
Someone else read the encoding, the limits on fragments and the client's use of the runs, and found nothing. Nothing was run.
