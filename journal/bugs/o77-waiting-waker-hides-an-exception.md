Fixed. **O77: without the `timers` grant, an exception in a JavaScript input's own work was swallowed if the input had woken another and was still waiting.**

The guesses at which input has failed have since been replaced by [a contract](../input-outcomes.md), and their tests by tests of that.

## How it showed
Found by a tester of an earlier fix.

An input woke a long poll, called an async function that threw, and awaited an effect. It was answered, and nobody was told of the exception.

## Cause
[O51](o51-exception-swallowed-after-waking.md) failed the waking input only if its handler had returned. With timers the session was at least suspended.

## Fix
The input is failed either way, as the docs said, and its handler's `await` throws if it wakes.

## Cost
None found.

## Tests
`without_timers_its_work_throws_after_waking_another` in `audit/cases/javascript/js_reports_are_true.py` failed without the fix.

## Attacks
The case also demands that the failed handler does not go on.

A tester had the woken handler's work throw, and the sound waking input was reported ([O88](o88-waking-input-is-blamed.md)).
