Fixed. **O52: one tick that threw ended a JavaScript interval for good**, unless an input happened to be unfinished.

## How it showed
Found by a tester of the clients. After `session resume` the session was serving, and the interval never ran again.

## Cause
The interval set its next timer in the same job as its callback, and the retry drops that job if no input is waiting.

## Fix
The next timer is now set before the job is queued. An interval that can never work would then suspend the session at every resumption. So one still ends if three ticks in a row fail, and the docs now say so.
At first an interval whose first tick failed ended too, but that was the tester's very case.

## Cost
An interval that breaks for good suspends the session three times, and not once.

## Tests
`wasm_toolchain_an_interval_goes_on_unless_it_fails_three_times_in_a_row` failed without the fix. `audit/cases/javascript/js_interval_ends_after_one_failure.py` is the tester's.
`wasm_toolchain_a_failed_timer_is_undone_and_spares_…` had demanded that an interval end at its first failure. It now demands that of the third, and that all three are undone.

## Attacks
The test has two runs of two failures with a good tick between them, and then three.

A tester found that an interval which goes on can do the work of inputs that its failure had reported ([O71](o71-queued-inputs-failed-and-handled.md)).
The same tester checked the changed test: it fixes the number of failures exactly and still demands that each is undone, so it is as strict as it was.
