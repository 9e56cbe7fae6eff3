Fixed. **O19: a JavaScript handler that fails after an `await` could take other inputs with it.** They were acknowledged, and neither handled nor reported as failed.

The guesses at which input has failed have since been replaced by [a contract](../input-outcomes.md), and their tests by tests of that.

## How it showed
Found by a tester of an earlier fix.

By reading, after [O13](o13-javascript-inputs-lost-while-loading.md). An app has `const ready = …`, which waits for a timer, and its `input` begins with `await ready`. One input then throws in the timer's turn,
or runs out of memory, time or stack. An upgrade, too, dropped waiting handlers and told nobody.

## Cause
The timer's turn fails, is undone, and its event is dropped. After the session is resumed, `ready` never resolves, so the inputs that were waiting and all later ones wait for ever.
And a client could hear of a failure only with the input's acknowledgement.

## Fix
- **A failure can follow the acknowledgement.** The prelude tells the host which inputs are unfinished, and the ledger keeps their numbers. If a handler throws later, or an upgrade abandons it, its client is told that the input failed.
- **An exception** is caught, so its turn finishes. It is thrown again from a timer of its own, which suspends the session and drops nothing.
- **Running out** cannot be caught. So an event that fails while inputs are unfinished is kept, and after the resumption each of its promise jobs has a turn (`membrane/src/unfinished.rs`). The job that fails
  is given an exception in place of its value (`sdk/js/jobs.c`). That fails its own input, and the others are handled.
- **A timer's callback that fails** may leave a handler with nothing to wake it. Garbage is collected after the retry, and an input whose handler has gone is failed.

Delaying the acknowledgement was rejected, since a handler may wait for a later input. So was failing every unfinished input, since some would finish all the same.

- **A promise that the app keeps** is not garbage, so its handlers waited for ever, and so did later ones. A retry now ends by rejecting each pending promise whose `resolve` and `reject` are gone and,
  if nothing caught the failure, each that the failed code could reach. This is done even if no input is waiting yet, and the event is then still dropped and not run.
  Rejecting the promise whose executor set the timer was considered. It misses an answer's callback, and a `resolve` that is kept in a variable.
- **An input or a joining that woke the others** was dropped when one of them ran out, and they all waited on. This was found by a tester of the clients. Its turn now ends before the first job that an earlier turn began
  (`turn_continues`), and the rest runs in the next, or in steps if that fails. A joining that fails by itself is retried as a timer is.
- **Only 64 failures of a client were kept.** Each is now kept until no process can lack it, which the bound on repeated inputs limits. Only the latest 64 keep their reasons, and the others are sent as runs of numbers.
  The same limit applied to inputs that fail in their own turn.
- **Inputs beyond 16,384 unfinished ones were not tracked.** Such an input now fails in its own turn.
- **A loop could die of any failure that was not undone**, as in a timer's turn, and later inputs waited in its queue for ever. No search can find those: a queue that nobody will empty looks like one that a later input will.
  So the prelude notes only that such a failure has happened. From then on a watchdog fails each input whose handler [makes no progress for 10 s](../../docs/javascript.md), whatever it waits for,
  and that handler's `await` throws if it ever wakes. The searches now decide only whether a loop survives and how soon an input is reported, and no longer whether it is.
  Refusing all inputs after such a failure was rejected, since one bad input would then stop a sound app until an upgrade.
- **A loop that died behind a woken handler** did not suspend the session. It does now. One that died while `main.js` was loading is noticed by a new host call, `inputs_held`.
- **With memory full**, the retry could not even take its event, which was then dropped in silence. 128 KiB are now kept for the retry, and an answer that has no room rejects its promise.

If an input's handler fails while the app still holds a `resolve`, that promise is left alone, since the next input may call it. What awaits it is still being handled, as in any app that waits for a later input.

## Cost
What a handler did before it failed in a later turn is not undone. While inputs are unfinished, neither is what a callback did before it threw.
Two host calls and a handler are new, and ledgers and images' headers have more fields. `Emit` has one more. `jobs.c` depends on the insides of the version of QuickJS that the build pins. An app must be built again to get the fix.
A promise that failed code could reach is rejected even if other code would have resolved it later. So is one that can never be resolved on purpose. A resumed session runs a few more turns, and two collections.
An input or a joining that wakes others takes two turns and a third host call. If it throws only after they have run, it fails late and is not undone.
After a failure that was not undone, and until an upgrade, a sound input that waits 10 s for another client, or for a timer that it did not set, is failed too. Work that it had handed to a live loop may still be done after that report.
While an input is unfinished, each wake of a loop that calls itself takes time in proportion to its rounds so far. An app that is built now needs hosts that have `inputs_held`.

## Tests
`audit/cases/javascript/js_handler_fails_after_waiting.py` throws, and runs out of memory, stack and time, on real hosts. Before any fix it had 5 inputs acknowledged, 1 answered and none failed.
In `cli/tests/authoring/javascript.rs`: `…_a_handler_that_throws_after_waiting_…`, and `…_a_handler_that_runs_out_of_memory_after_waiting_…`, which was expected to fail until now.
In the protocol's stories: `an_input_that_fails_after_its_acknowledgement_is_reported_once_whenever_the_source_dies` and `an_input_that_the_old_version_had_not_finished_is_reported_as_failed`.
`wasm_toolchain_an_input_fails_if_the_callback_that_it_waits_for_does` had no report before garbage was collected.
`wasm_toolchain_an_input_fails_if_the_callback_behind_a_shared_promise_does` and `every_late_failure_is_reported_however_many_there_are` were expected to fail until these fixes.
`wasm_toolchain_no_input_waits_for_a_promise_whose_resolver_has_failed_wherever_that_is_kept` has nine such promises, each with an exception and with a lack of memory, and with the input before and after the failure.
`wasm_toolchain_an_input_fails_if_too_many_are_unfinished_to_keep_track_of_it` found the input "taken and not tracked".
`wasm_toolchain_an_input_that_a_client_wakes_fails_alone` and `audit/cases/javascript/js_waits_for_a_joining.py` cover the waking input and joining.
In `audit/cases/javascript/js_loop_outlives_an_input.py`, `after_it_has_called_itself_often` and `or_later_inputs_are_reported` left acknowledged inputs with no answer and no report before the watchdog and the whole search.
`cli/tests/authoring/javascript/loops.rs` runs 16 shapes of loop with 3 pauses, 3 failures and 3 other inputs, and demands that each input is answered or reported, and never both. It also has full memory, a failure during loading,
and slow inputs that the watchdog must spare.

## Attacks
The first fix caught only exceptions, and did not tell the client which input had failed. The late report and the retry in steps came of attacking it.
With 301 inputs waiting on three engines, the source was restarted during the suspension and killed at the resumption. The one at fault was reported, the others were answered, no copy diverged, and
`statite replay` showed the failure again. Both stories fail if late failures are not sent.

Attacking those lost a late failure in two ways. Both are fixed, and these fixes have not been attacked in turn.

- A process that had taken over a token confirmed outputs before it had repeated the input, and was then told only that the input was saved
  (`a_late_failure_is_reported_to_a_process_that_confirms_outputs_before_it_repeats_the_input`).
- A client that was cut off for a second was told of a close, and never of the failure (`a_client_hears_of_an_input_that_failed_after_its_turn_before_it_hears_of_the_close`).
  Such a close now takes 2 s longer.

The retry held when memory ran out in a generator, a `finally`, a `catch`, a thenable and `Promise.all`, with each turn on another engine and the images compared
(`wasm_toolchain_an_input_that_runs_out_fails_alone_in_any_kind_of_promise_job`). By reading, the terminal, the headset's library and the audit's client all take `failed` after `acknowledged`.
The audit's check of histories still demands the other order, which is right for its apps.

The end of a turn before an earlier turn's job brought in a new fault. An app hands its inputs to one long-lived loop, and one input makes that throw while another is unfinished. The loop then failed in the next turn, which is not undone,
and every later input waited for ever. A turn now ends only before a job that some input's handler may be awaiting. `audit/cases/javascript/js_loop_outlives_an_input.py` had no answer without that, and
`wasm_toolchain_work_that_a_client_wakes_fails_alone_however_its_handler_awaits_it` checks what still counts as awaited. If such a loop fails on an earlier input's work, the event that woke it is the one that is reported and undone.

That missed a loop that `start` returns, one in a `Promise.all` and one with a `finally`. Each counted as awaited, and with real hosts each left later inputs waiting for ever. The search now follows those promises to their ends.
`wasm_toolchain_a_loop_is_undone_with_the_input_that_fails_it_however_it_was_started` failed without that.

A second tester wrote the loop as a function that ends with `return loop()`. Each round adds a promise to a chain, and the search gave up after 256 and counted the loop as awaited. It now marks promises and has no limit,
follows generators and the engine's own handlers, and counts a job as awaited only if it finds the handler.

With a dead loop and 3,100 inputs in its queue, the source was restarted half way through the watchdog's wait. All were reported, and the input that waited for its own timer was not.

These are left to the app, since they look the same as a sound one: a loop that catches its own exception and ends, a handler that returns before its work is done, a handler that polls for ever,
and one that waits for a later input when each such input fails and is undone.

A third tester, on real hosts, found inputs that were reported and then handled ([O71](o71-queued-inputs-failed-and-handled.md), [O72](o72-export-handles-a-failed-input.md)), sound ones that were failed ([O73](o73-watchdog-fails-sound-inputs.md)),
one that was never reported ([O74](o74-no-report-without-timers.md)), and work that was ended in silence ([O76](o76-work-ends-with-a-failed-handler.md)).
A session that the earlier build had left suspended on a late failure was resumed, upgraded and saved by this one, and both builds' saves replayed.

A fourth showed on real hosts that what is left to the app is still a wrong answer or a loss. It is open as [O87](o87-failed-and-done-all-the-same.md), [O88](o88-waking-input-is-blamed.md),
[O89](o89-upgrade-fails-a-done-input.md), [O90](o90-neither-done-nor-reported.md) and [O91](o91-failed-handler-keeps-a-lock.md).
[O84](o84-no-room-for-the-waking-input.md) has been fixed since, and a report now says whether its input was undone ([O93](o93-failed-does-not-say-undone.md)).
