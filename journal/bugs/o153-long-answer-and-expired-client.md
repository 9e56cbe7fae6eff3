Fixed. **O153: a 200 with a body over 64 KiB reached the app as 502, and `send` to an expired client reported success.**

## Cause
The interface could not say either thing.

## Fix
The app gets the true status and the first 64 KiB, and `answer_is_cut` says so. The log has a new event for it. A restored session also gets the true status of a rejection whose body was not kept, in place of 502.

`send` returns 1 for a client that is gone or never joined. An error would have made built Rust apps that unwrap it fail their turn, which in a timer suspends the session. The SDKs take only negative results for errors.
The result is on the tape, and only when it is 1, so earlier logs replay as they ran.

## Cost
An app that does not ask takes a cut body for a whole one. A C app that treats any result but 0 as fatal must test for a negative one.

## Tests
`audit/cases/run O153`, and `a_send_to_nobody_says_so_except_in_turns_that_were_recorded_without`.
