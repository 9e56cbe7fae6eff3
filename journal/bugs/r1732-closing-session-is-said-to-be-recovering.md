Open. **R1732: in one seed of the simulator, a client is told that a closing session is recovering, although it has a source.** That breaks promise 7. No loss was reported.

Found by the lead, in [the last sweep](../simulator-excuses.md#the-last-sweep). It has not been shown on real processes.

## Cause
Not traced. Three other hosts had restarted within the last second, and the session had just moved. No fix has been tried.

## Test
`a_session_with_a_source_is_not_said_to_be_recovering` is expected to fail. `statite sim --seed 1709079320 --trace` shows the run.
