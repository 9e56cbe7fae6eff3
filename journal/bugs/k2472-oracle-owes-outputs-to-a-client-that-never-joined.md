Fixed. **K2472: a close discards the outputs of a connected client that first called during a suspension.**

The simulator found it, once in 20,000 seeds of `21bd1398`. Two readers took it for a gap in the oracle. A model then showed it on real processes: a restored session held 35 outputs for a client of its original, that client was connected, and the close exited with 0 and named nobody.

## Cause
Joining takes a turn, and neither a suspended nor a closing session runs one. Outputs were sent only to clients that had joined.

## Fix
Once turns have stopped, the source logs `Note::JoinedAtClose` for such a client if it is connected. That opens its account without the app, and it collects its outputs like any other. A save of that log still has the inputs that the client sent to the original.
One that is not connected by then is named as absent, and is told `discarded` if it comes.

Keeping the session as `unsaved` would not have helped: a restored session does not send the original's outputs again.

## Cost
A note of version 7. A session below that goes on as before.

## Test
`audit/cases/closing/close_drops_outputs_for_an_awaited_client.py`.
