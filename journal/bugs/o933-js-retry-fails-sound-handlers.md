Open. **O933: After `resume`, a JavaScript event of over 65,536 promise jobs fails all of its sound handlers, with a false reason.**

**Promise:** Q76: when a session is resumed, "every callback has run once and nothing else of the event is lost". sessions.md: "After a failure of the app, resuming loses nothing". Q75: an input's outcome is its handler's. No page mentions a limit on steps.

**Trigger:** 12,000 inputs (3 s of the customer's load, and under the limit of 16,384) wait for a batch, as javascript.md advises. Each then awaits six trivial checks. The timer's callback wakes them and then throws, by a typo in a log line. The operator resumes.

**Harm:** none of the 12,000 acknowledged readings is stored. Each is reported as failed "after waiting", with "RangeError: what followed an `await` ran out of memory, time or stack", although none ran out of anything. The session is also suspended a second time. Without the typo all are stored, and with the typo and two checks too (the two controls).

**Cause:** the retry gives each job a step, and after `MOST_STEPS` counts every job as having failed (sdk/js/runtime.c:17 and 457-460). Jobs run breadth first, so no handler has finished by then. By reading, an event that merely passes `turn_time` or the limit on clock readings takes the same path, and past 131,072 steps jobs are dropped.

**Runs:** 3 of 3 for each form. The control passed 3 of 3.

**Fix to try:** an endless loop is deep, not wide, so count passes over the queue and not jobs. And a first try that ran to its end, failing only for an uncaught error, is known to be no loop.

Found by the tester of apps and SDKs.

## Test
`audit/cases/run js_retry_fails_sound_handlers`. Line numbers above are those of `193c9407`.
