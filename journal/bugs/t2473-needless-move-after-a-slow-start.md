Fixed. **T2473: a session that took seconds to start could move once for no reason.** Nothing was lost.

## How it showed
[T2471](t2471-slow-source-called-unheard.md) says how it was found: `a_source_that_slows_down_is_left` showed it in about one run of ten, with twelve copies on four cores, before that test let the start pass.

## Cause
Its client has been complaining since its first second. It withdraws that only a round trip after it is first served, and the source gave it 300 ms. A story shows the move with a round trip of 0.5 s. Why the client was so late on crowded cores was not traced.
The same mistake moved a session whose source had just come back into range, without even the 300 ms.

## Fix
A complaint counts only from when the source is in range and free to emit. One that was standing then counts as a futile move in [the back-off](../one-judge-of-moves.md). So the source stays unless the client makes no progress for 1.2 s.

## Test
`a_complaint_from_before_a_slow_start_moves_nothing` and `nor_does_one_from_before_the_source_rose`, in `crates/protocol/tests/stories/late_links.rs`. The runs on crowded cores were not repeated.
