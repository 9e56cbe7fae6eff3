Open. **T1733: at their full length, `faults.toml` and `station-faults.toml` refuse clients after one fault or none, and pause for 0.3 and 1 s at p95.** Every input is served in the end.

Found by the lead, in [one run of each](../cost-of-the-fixes.md#the-whole-scenarios) on a machine with nothing else on it.
A second run of each gave 39 refusals and 40 ms, and none and 15 ms.

## Cause
Not traced. The refusals that were read all said `behind`. The lab itself was late in both runs: its relay dropped 958 packets in the first, and its load was up to 1.6 s late in the second.
With no faults and a faster sky, the second scenario paused for 19 ms at p95 and refused nobody. `193c9407` gave 10 ms beside it.

## Test
`statite run scenarios/station-faults.toml` fails. It needs a whole machine for 11 minutes, so CI has no test of this.
