Fixed. **T2741: a client whose ground link was late to every host moved its session three times a second, which starved it.** Nothing was lost.

## How it showed
A model found it in the records of the run of 600 sessions. Two starved ground machines had 624 of the 663 moves for being unheard, and one session moved 35 times.
With every packet between a station and all hosts 1.3 s late, real processes made 42 moves in 20 s. The client had 78 inputs served in 15 s, and 1,331 if the session could not move.

## Cause
A new source left 300 ms after it began to serve, on a complaint that was made before the client could know of it. Nothing counted the moves that had not helped, and at each one the client sent its window again.

## Fix
Each fence carries a count of such moves. After one, a source leaves for a complaint only if the client's hellos show no progress for 1.2 s, or once 30 s have passed. Both waits double with each further move.
[The judge of moves](../one-judge-of-moves.md) has the rule, the options and the numbers.

## Cost
If two hosts in a row cannot be heard by a client, the second keeps the session for 1.2 s and not 0.3 s. After four futile moves that is 9.6 s. A source that hears no client is never held.

## Test
`audit/cases/run T2741`, and `a_client_that_is_late_to_every_host_soon_stops_moving_its_session` in `crates/protocol/tests/stories/late_links.rs`.
