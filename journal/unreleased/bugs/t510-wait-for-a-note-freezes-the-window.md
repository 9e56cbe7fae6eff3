*This is about commit `b38d524f`, which [was never released](../README.md).*

Fixed. **T510: on a long path, a client that is not at a station fell ever further behind if its first input took over 10 ms to commit.** Nothing was lost.

## How it showed
[T15](t15-window-shrinks-on-a-longer-path.md)'s `moves_on_a_long_path` failed one run of CI in four, with 363 inputs waiting after its first move.

I first suspected the move. Twelve copies with random stalls of up to 0.3 s made 144 moves, and none failed. But in one the backlog had grown to 610 inputs *before* the first move, with 12 KiB sent in each round trip.

## Cause
A source holds its messages to such a client until a station has noted the last commit. In that case the stations are 220 ms away too, so a report takes 440 ms.
Only the very first can be quicker, if it leaves before the first input is committed. A stream keeps the shortest round trip as its path, and lets its window grow only while round trips take under twice that.
So with a path of 220 ms the window stayed at its first size. Under 200 ms, where only 100 ms more is allowed, it shrank to 2 KiB.

## Fix
Each `Emit` says how long it was held, as QUIC's acknowledgements do, and the source tells its own streams how long each run was held. That time counts towards the window, and not towards the path.
It costs one byte in each such message.

Reading the code showed a second way to too short a path. After a move, only the first burst was left untimed, though the last source may have been sent more. A client now times no input that it has sent before.
That was not seen on real hosts. A new source still leaves only its first burst untimed, since it does not know what the last one sent.

## Tests
`audit/cases/run delay_rises_under_a_stream:after_a_slow_first_turn` demands 800 inputs in 12 s. Without the fix it gets about 200.
In `stream/tests.rs`, `a_wait_for_a_note_is_not_taken_for_a_queue` has both directions, and `so_does_one_with_more_on_the_way_than_the_window_holds` the move.

## Left alone
A station that holds a message until its own disk has the note does not say for how long. That is one sync.
