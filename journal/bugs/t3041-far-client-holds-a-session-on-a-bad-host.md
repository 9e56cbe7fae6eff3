Fixed. **T3041: one far client made the back-off hold a session on a host that another client could not hear, and that client was refused.**

Found by a model, on real processes. One station is 0.4 s from every host for 36 s, and then the source's link to the other fails. The near client was refused for 3 s if it was cut, and for over 25 s if it was late. `58693543` moved in 1.0 s.

## Cause
Since [T2621](t2621-late-ground-link-keeps-the-session.md) the far client complains all the time, so the session's count of futile moves is never cleared. The waits of [T2741](t2741-late-station-keeps-its-sessions-moving.md) then applied to a new complaint of any other client.

## Fix
The rule that clears the count after a calm now also holds for each client. One that this source has served, and that this host has heard without a complaint for that long, is not held by earlier moves.
Followers hear hellos too, so the calm goes on across a move, and the fence carries nothing new.

The first plan was a fixed second of good service from this source. A link that is late in waves would then have moved its session at every wave, which the doubling calm is there to stop.

## Cost
The calm is 3 to 24 s. A client that has joined or complained more lately than that is still held, as is any at a host that has only just come to hear it.

## Tests
`audit/cases/run T3041`, and the story `moves_that_were_futile_for_a_far_client_do_not_hold_a_session_on_a_host_that_another_cannot_hear`.
