Fixed. **T1364: with one station down, a source without clients never counted its first note.** `session create` then timed out, and timers would have stopped until a client came.

Found by CI, in the set-up of `refused_create_ends_a_running_session`. It came with [both stations noting](../both-stations-note.md), and was in no release.

## Cause
A station became late only by lacking a note that a message or an effect waited for.

## Fix
A term's first note always counts as waited for.

## Test
That case, and the story `a_source_without_clients_does_not_wait_for_good_for_a_dead_station`.
