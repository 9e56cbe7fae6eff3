Fixed. **O84: with 16,384 JavaScript inputs unfinished, the input that would wake them always failed.** They then waited until an upgrade reported them.

The guesses at which input has failed have since been replaced by [a contract](../input-outcomes.md), and their tests by tests of that.

## How it showed
Found by a tester of an earlier fix.

16,384 inputs awaited one promise, with no fault. The input that resolved it was reported as failed and undone. With one fewer it was handled.

## Cause
Since [O51](o51-exception-swallowed-after-waking.md) a waking input is unfinished until the work that it woke is over, so it was one too many.

## Fix
The host has room for one more input, which only a turn that has called `turn_continues` can take. So the waking turn ends as it does below the limit.
If the waking input still waits when the work that it woke is over, and none of the others has finished, it is reported as failed. The room is therefore free for the next.

The first fix ran the woken handlers in the waking input's own turn until one had finished. If that one ran out of memory, time or stack, every input that woke it was undone.
Ending the turn without keeping track of the waking input was rejected, since its own later failure could not be reported.

## Cost
A turn that takes the room has one more byte on its tape, so earlier logs replay as they ran. An earlier build cannot replay that turn. The app must be built again, and needs hosts that have the fix.
A waking input that is one too many is failed late, where it used to be undone.

## Tests
`an_input_wakes_the_most_that_can_wait` in `audit/cases/javascript/js_inputs_are_accounted_for.py` failed with no fix, and `the_first_of_them_runs_out_of_memory` with the first.
`wasm_toolchain_an_input_that_wakes_the_most_that_can_wait_leaves_room_for_the_next` has waking inputs that return, that go on waiting, and that make room.

## Attacks
The second case came of attacking the first fix. An input that wakes nobody still fails at the limit.

A tester had 16,384 inputs wait, moved the session, woke them with an input that itself went on waiting, and killed every host. All of them finished. The second case only lost its mark and passes on real hosts.
