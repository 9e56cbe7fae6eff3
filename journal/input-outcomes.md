# What a client is told of an input that takes several turns

An input's outcome is its handler's promise. `failed` means that its first turn was undone, or that its handler threw. One that has not settled after 10 s is `pending`.
Any other uncaught error suspends the session and fails no input. [The manual](../docs/javascript.md#what-becomes-of-an-input) has the contract.

## The problem

The runtime promised that each acknowledged input is done or reported as failed. No runtime can keep that: a queue whose loop has died looks like one that a later input will empty.
So it guessed. A watchdog failed idle handlers after any failure, a search rejected the promises that failed code could reach, and a waking input was blamed for whatever threw behind it.
Eight fixes refined those guesses (O71 to O74, O76, O77, O85 and O86), and four bugs stayed open with arguments that no refinement could close them:
[O87](bugs/o87-failed-and-done-all-the-same.md), [O88](bugs/o88-waking-input-is-blamed.md), [O90](bugs/o90-neither-done-nor-reported.md) and [O91](bugs/o91-failed-handler-keeps-a-lock.md).
Each argument gives two histories that look alike. What is true in both is that the handler has not finished, and there was no way to say only that.

## Options

**What to report.**
- *Guess better.* The bug files show both ends of each guess failing a test.
- *Acknowledge only when the handler settles.* A handler may wait for a later input, which waits for room in the window. Not built.
- *Stop the session for good at the first failure.* True, but one bad input would end a job.
- *Say `pending`, and leave the handler alone.* Chosen. `settled` follows, or a client would stay in doubt for ever. Earlier clients ignore both types.

**An error in an input's first turn, in work that no handler awaits.** Suspending for that too would be one rule fewer. But undoing the turn is a true report, it is what the manual said,
and it keeps a loop over a queue alive through a bad input. So it stays. So does the search that ends a turn before it wakes another input's handler:
it now decides only how much is undone together, and every report is true whichever way it goes.

**Who keeps the time.**
- *The prelude, with a timer.* It needs the `timers` grant and a free timer, and does nothing for apps that are built already or written in C.
- *The source, or the client.* Each move or reconnection would start the count again, and a session can move more often than every 10 s.
- *The ledger, by uptime.* Chosen. Each client has a number up to which all unfinished inputs are pending, and about 20 dated numbers beyond it. Bases store them after all else, and the log is unchanged.
  They are in no digest or weight, so earlier logs replay.

**How it reaches the client.** Listing them in every `Emit` would repeat [H23](bugs/h23-failures-overflow-a-datagram.md). So the answer to each hello carries one page of up to 256 runs, and the pages go round.
A page states only facts that stay true, so loss and reordering need no further state. `settled` is a range, because a new terminal cannot know which inputs an earlier one reported.

**How to suspend.** The prelude used to fail a timer of its own, which needs the grant. It now ends the event and calls `suspend` in a step of its own, so nothing of the event is undone.

## What was deleted

The watchdog and its dating of timers and effects, the rejection of promises within reach and of those with no resolver, the failing of collected handlers, the blame on a waking input,
and the dropping of a failed event when no handler was waiting. That last one rejected sound work that shared the event, and made a callback's result depend on unrelated inputs.

## Wrong guesses

- Rejecting promises with no resolver looked like pure guessing. It also failed a handler whose thenable, or whose `finally`, ran out of memory, which is no guess.
  `wasm_toolchain_an_input_that_runs_out_fails_alone_in_any_kind_of_promise_job` caught both. The retry now rejects exactly the promise of the job that it drops.
- A new assertion said that inputs are left waiting only after a suspension. But a woken handler that runs out fails without one, and can leave the app's own `isBusy` set. Later inputs are then `pending`, which is true. The assertion was dropped.

## Noticed and left alone

- A handler that returns before its work is done is handled, whatever becomes of that work.
- A handler that throws late suspends the session only with the `timers` grant. That is no longer needed, but apps without the grant would begin to be suspended.
- A `RangeError` comes from the `await`, so a `try` that begins after it does not release a lock. Later inputs are `pending`.
- An input that can never settle keeps one of the 16,384 places until an upgrade, which then needs `--fail-unfinished`.
- An app that was built earlier keeps its guesses until its `sdk/` is replaced and it is built again. Its inputs are reported as pending all the same. `inputs_held` is now used only by such apps.
