Open. **O203: just after hosts have set, commands say that a healthy station does not answer.** `session create` fails with no fault, and advises revoking the station.

## How it showed
Found by the independent check of `df3344e3`. The audit's plan `hostile` broke down at a `session create` in two runs of two. The audit's network drops what a host out of range sends to the ground, and that of the cases does not.

## Cause
From reading: a host that has set lists the station as connected until that connection times out. An operator calls through whichever host says so first, in range or not, and tries only two.

## Tests
`audit/cases/run O203`, in which four hosts of seven set together. In two runs, 12 and 11 of 16 creations failed.
