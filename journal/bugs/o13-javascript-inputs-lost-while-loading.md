Fixed. **O13: JavaScript with a top-level `await` acknowledged inputs that it never handled.** One queued input that threw lost the others, and every later one.

## How it showed
Found by the independent review of `171906a`.

`js_inputs_lost_while_loading.py` sends three inputs while `main.js` waits for a timer, and the second throws. All eight inputs were acknowledged, and none was answered or reported as failed.

## Cause
The prelude queued each input behind the promise of the module, and the input's turn ended well. They all ran in the turn of the timer. When that failed, the timer was dropped, and the module never loaded.

## Fix
A client learns that an input failed only with its acknowledgement, so an input must not be acknowledged before its handler has run. A new host call, `hold_inputs`, makes inputs wait in the
source's queue while other events run. The prelude sets it until `main.js` has loaded, and queues no input itself. Each input then has a turn of its own, and fails alone.

The hold ends if a turn fails, or if no timer or answer is pending, since the wait might then never end. Inputs then fail, with the reason that `main.js` has not finished loading.

Two other fixes were considered. Refusing a top-level `await` would break working apps. Reporting a failure after the acknowledgement would leave no moment at which a client knew that its input had been handled.

An app that waits inside its own handler has [a bug of the same kind](o19-javascript-handler-fails-after-waiting.md).

## Cost
Clients see no service while the module loads. The header of an image has one more field, and is now version 2. A JavaScript app must be built again to get the fix.

## Tests
`inputs_wait_unacknowledged_while_the_app_holds_them`, in the protocol's stories. `inputs_wait_for_a_top_level_await` and `inputs_fail_if_loading_does`, in `cli/tests/authoring/javascript.rs`.

The first script insisted that three inputs be acknowledged before the module had loaded, which is the bug. Without that line it prints: 8 acknowledged, 7 answered, 1 failure.

## Attacks
The case still fails on the unfixed build, with 8 of 8 inputs lost. Three modules that never finish loading were run on real hosts. The one with nothing pending failed its input, as it should.
The two with a repeating timer held their input for ever, and their clients' complaints moved the session 40 times in 15 s, as they did during any slow load.

Both are fixed. A client whose inputs are held is now told of congestion, so it does not complain. After 30 s, a load that waits only for timers no longer holds inputs, and they fail with the reason.
`inputs_wait_unacknowledged_while_the_app_holds_them` now demands that the source stays, and failed without that. These fixes were then only read, and nothing was found. A load that keeps calling its service holds inputs for as long as it does so.
