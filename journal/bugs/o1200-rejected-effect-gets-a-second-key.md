Fixed. **O1200: a rejected effect is run again under a second key.**

- **Promise.** An effect has one key, and one that is answered with 300 or more is not called again (docs/outside-service.md).
- **Trigger.** No fault. A service that takes keys as they come answers 400 with `{"error": "That quote does not exist", "idempotency_key": "…"}`.
- **Harm.** The host sends the effect again with the key in quotes. The service takes that for a new key, and runs it twice. The app sees only the second answer.
- **Cause.** The fix of O176. `refuses_plain_key` drops all but letters, and then finds `idempotencykey` and `quoted` anywhere in the body, here in "quote does". By the code, a path such as `/quotes` or an error about "unquoted" JSON would do too.
- **Runs.** 3 of 3. The control, which says "offer", passed 3 of 3.

Found by the tester of keys and services. Test: `audit/cases/run rejected_effect_gets_a_second_key`

## Fix
O176's fix was undone, so an effect has one key. The cost is that O176 is open again.
