Fixed. **O1273: a recovered session with no host in range is said to wait for a service that it does not have, or for running stations.**

- **Promise.** Q105: `status`, `list` and `show` say what a session waits for.
- **Trigger.** The hosts of a crew restart during a gap in cover.
- **Harm.** The operator is sent to the wrong place, and `resume` and `close` suggest `--accept-loss`. Nothing is lost, and the session goes on once a host rises.
- **Cause.** From the code: `confirm_from_afar` always passes `awaits_position`, and `condition.rs` does not say that the source of an unconfirmed session is out of range.
- **Runs.** Every run named the service or the stations, and none the range. The control passes.

Found by the tester of the operator's tools.

## Fix
A source says whether it is out of range, and commands then name that as what a recovery waits for.

## Cost
None.

## Test
The case failed without the fix.

    audit/cases/run O1273
