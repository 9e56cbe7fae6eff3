Open. **O91: a JavaScript handler that the watchdog has failed never releases a lock that it is granted later.** Every later input that needs the lock is then reported as failed, until an upgrade. Those reports are true.

## How it showed
Found by a tester of an earlier fix.

After a failure elsewhere, one input held a lock for 15 s. The next waited for it and was reported after 10 s. The first then released the lock, and a later input could not get it.

## Cause
The watchdog of [O19](o19-javascript-handler-fails-after-waiting.md) throws from the `await` at which a failed handler wakes. That comes before the `try` whose `finally` would release the lock.

## Fix
None. The input must be reported, since a lock whose holder is slow looks like a queue whose loop has died ([O87](o87-failed-and-done-all-the-same.md)).
When it wakes, the code after its `await` may release a lock or may be its work, and both are calls of the app's own functions. So that code runs in both cases or in neither. Tried:
- Letting the handler go on. `wasm_toolchain_a_handler_does_not_go_on_once…` then had an input both reported and answered.
  Not doing so is a choice. Since [O93](o93-failed-does-not-say-undone.md) that report would be true, and this bug and the fourth case of [O90](o90-neither-done-nor-reported.md) would go.
  But every sound handler that is reported would then do its work as well, and a client that ignores `undone` would have it done twice.
- Not counting the time for which an earlier input waits for its timer, as the holder does. `wasm_toolchain_every_input_is_answered_or_reported_however_a_loop_fails` then had an input in a dead queue go unreported, because an unrelated one slept.

Throwing from inside a `try` that directly follows the `await` was considered. It would release only locks that are written in that one way, and not one whose `acquire` is itself an async function.

## Cost
None.

## Tests
Expected to fail: `a_handler_whose_input_has_failed_is_granted_a_lock` in `audit/cases/js_inputs_are_accounted_for.py`.

## Attacks
A tester checked the argument by reading, and found that letting the handler go on is possible since O93, as is now said above.
