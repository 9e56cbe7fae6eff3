Fixed. **O149: a move during a call gave the app 409 for an effect that was applied, and the next effect overtook it.** A killed source and a call of over 5 s did the same.

## Cause
A service answers 409 while a key's first request runs. The host took that as final.

## Fix
A successor waits for its predecessor's attempt. Where an earlier request may still be running, a conflict is asked again. See [the design](../repeated-calls.md), and [O175](o175-plain-conflict-outlasts-the-doubt.md) for what no caller can know.

## Cost
After a fault, a true conflict can be 25 s late, or 5 minutes if it has `Retry-After` or the words of a running request.

## Tests
`audit/cases/run O149`, and `attempts/tests.rs`. A restore takes the same path as an election, and has no case of its own.
