Open. **O22: a `lost` session cannot be saved if its longest log is damaged,** even though another host has a whole, older one. The next step of the advised way out, a forced close, then deletes what is left.

## How it showed
`audit/disasters.py --still --stories rotten_log`, seeds 328101 to 328103, at `8c8143f`. Each time `session save` ended with "entry 170 is in a damaged part of the log", or the like.
At `171906a` such a session could be saved, since the host had dropped its log from the damage on ([R2](r2-damage-taken-for-a-torn-tail.md)).

## Cause
A save takes the most advanced log, and fails if no host can read one of its entries.

## Fix
None tried yet. It could save as far as the entries can be read, and say what it leaves out.

## Cost
None.

## Tests
`audit/cases/save_with_a_damaged_log.py`.

## Attacks
None yet.
