Open. **T4: behind a backlog, a fault is followed by neither service nor a refusal within 2 s.** This is the first of four exceptions that
docs/promises.md makes to promise 10, which has none.

## How it showed
Found by the independent review of `171906a`.

Every host is frozen for 15 s under a steady load, and the source is killed just after the session has reopened.

## Cause
The client (`crates/protocol/src/client/outage.rs`) does not refuse while old inputs are still being served, although none that was offered after the
fault is.

## Fix
None has been tried. Left to try: refuse for now whenever the oldest input that is waiting is 1.8 s old, and then take the four exceptions out of the
documents. That would refuse clients whose backlog has no fault behind it, so promise 11 must be weighed with it.

## Cost
None.

## Tests
`audit/cases/run no_answer_behind_a_backlog`, expected to fail. At `171906a` the first answer came 8.6 s after the kill. The other three exceptions
have no test that fails.

## Attacks
None yet.
