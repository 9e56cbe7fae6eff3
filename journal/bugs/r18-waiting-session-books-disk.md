Fixed. **R18: each session that waited for a recovery booked about 640 MiB of log disk,** so its hosts declined other work.

## How it showed
Found by the independent review of `171906a`.

A story.

## Cause
Each answer to a probe offers a new identity, and each offer booked the room of a whole session for 2 s.

## Fix
An offer to re-form a crew books nothing.

## Cost
None.

## Tests
`a_session_that_waits_to_be_recovered_does_not_use_up_its_hosts_room`, which was the first case.

## Attacks
The first case is here with its demand unchanged. Nothing more was tried.
