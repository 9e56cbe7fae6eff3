Fixed. **O91: a JavaScript handler that the watchdog had failed never released a lock that it was granted later.** Every later input that needed the lock then failed, until an upgrade.

## How it showed
Found by a tester of an earlier fix.

After a failure elsewhere, one input held a lock for 15 s. The next waited for it and was reported after 10 s. The first then released the lock, and a later input could not get it.

## Cause
The watchdog of [O19](o19-javascript-handler-fails-after-waiting.md) throws from the `await` at which a failed handler wakes. That comes before the `try` whose `finally` would release the lock.

## Fix
Under [the contract](../input-outcomes.md) there is no watchdog. A handler that has waited long is reported as pending, and goes on.

A handler that runs out of memory, time or stack still gets its `RangeError` from the `await` before that. If its `try` begins only afterwards, the lock stays taken and later inputs are pending. The manual says where to take a lock.

## Cost
The app must be built again.

## Tests
`a_handler_whose_input_has_failed_is_granted_a_lock` in `audit/cases/javascript/js_inputs_are_accounted_for.py` fails with `bf8c219`.
