Fixed. **H917: after the cluster's key was replaced, a station with an empty disk did not start.** Every recovery at its site waited.

Found by the tester of the operator's tools.

## Cause
The station checked its credential against the key in its old cluster file.

## Fix
It believes its credential's issuer, as a host does, and asks the hosts for their configuration before it serves anything (`station/src/configuration.rs`).

## Cost
A station with another cluster's credential exits only once every host in range has refused it. Until then it waits, and its log says why.

## Tests
`audit/cases/run H917`.
