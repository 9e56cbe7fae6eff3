Fixed. **O203: just after hosts have set, commands say that a healthy station does not answer.** `session create` fails with no fault, and advises revoking the station.

## How it showed
Found by the independent check of `df3344e3`. The audit's plan `hostile` broke down at a `session create` in two runs of two. The audit's network drops what a host out of range sends to the ground, and that of the cases does not.

## Cause
From reading: a host that has set lists the station as connected until that connection times out. An operator calls through whichever host says so first, in range or not, and tries only two.

## Fix
A host's word that a station is connected is now only a guess, and is taken only from a host in range. If no reply comes that way, the station is called through every candidate at once, and the first real answer picks the relay.
Preferring hosts in range would not have been enough, since links fail in range too. More attempts would have cost a second each whenever a station is really frozen.

## Tests
`audit/cases/run O203`, in which four hosts of seven set together. Before the fix, in two runs, 12 and 11 of 16 creations failed.
