Fixed. **O152: a call that took over 5 s was made again for ever, and nothing said so.**

## Cause
The host hung up after 5 s.

## Fix
A request stays open for 5 minutes beside its repeats. After 10 s, `status`, `session list` and `session show` report the call as stuck, and `status` fails. See [the design](../repeated-calls.md).

## Cost
A thread for each request. If one is lost without a reset, a rejection of its repeat waits for those 5 minutes.

## Tests
`audit/cases/run O152`, and `a_slow_request_is_heard_out_whatever_its_repeat_is_told`.
