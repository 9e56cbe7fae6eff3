Fixed, in the checker. **R1732: the simulator reports that a client was falsely told that a closing session is recovering.** The client was told the truth.

## How it showed
In seed 1709079320 of [the last sweep](../simulator-excuses.md#the-last-sweep).

## Cause
After a power cut, a source that was out of range confirmed the crew. Such a source cannot confirm the log, since it hears neither clients nor the service. An operator then began a close.
The next source was in range, and had listened for 0.44 s of the 0.5 s that it must, when it told the client that the session waits "for its log to be confirmed". All three voters' status said `Closing { unconfirmed: true }`.

The oracle knew an unconfirmed log under a confirmed crew only by the state `Unconfirmed`, which `Closing` hides.
The first guess, that three hosts which had just restarted gave a stale reason, was wrong: they held nothing of the session.

## Fix
The oracle also reads `Closing { unconfirmed: true }`, which a host reports on the same condition as `Unconfirmed`. The product is unchanged, since any other reason would have been false or said less.
`State::is_unconfirmed` was not used: it also covers two states of a confirmed log, and would let a false reason pass.

## Test
The story `a_closing_session_is_said_to_be_recovering_only_until_its_log_is_confirmed` shows the same history without a seed, and that the reason ends with the wait.
The seed's test failed before the oracle was corrected.
