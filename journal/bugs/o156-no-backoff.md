Fixed. **O156: a 429 with `Retry-After: 60` got 691 calls in 70 s, and caused two moves.**

## Cause
Every failure was repeated after 100 ms, and counted as a sign that the host was cut off.

## Fix
Waits double, and `Retry-After` is kept to, as seconds or a date. The fence passes the wait on. A service that answers causes no move. See [the design](../repeated-calls.md).

## Cost
A service that is well again is found up to 5 s later. A lost source costs it one early call.

## Tests
`audit/cases/run O156 O152`, and `attempts/tests.rs`.
