Open. **R85: two simulator seeds fail a check of safety.** Neither has been traced, so it is not known whether the system or the check is wrong.

## How it showed
Found by the simulator at `ead0193`. It ran 17,000 plain seeds from each of 120000000, 120100000 and 120200000, and as many harsh ones from 35,000 further on. Twenty failed.

| Seeds | Failure |
|---|---|
| 120103189 | No disks are left to rebuild the session from. One disk was put back, and then the whole crew's bases rotted |
| 120245340, harsh | The session went back behind its sink, after an operator had accepted a loss while it was closing |
| 120206110 | A client was falsely told `recovering` |
| 120209838 | Effects were still stuck 20 s after the last fault |
| 120008898, 120014752 and 120115002; harsh 120041084, 120044569, 120135510 and 120244380 | Limits on service, as in [T5](t5-failing-seeds.md) |
| 120006528 and 120204891, harsh 120038470 and 120242814, and five others | The reason was not kept, so these may include failures of safety |

## Cause
Not known.

## Fix
None has been tried.

## Cost
None.

## Tests
Expected to fail: `after_every_base_has_rotted` and `after_an_accepted_loss` in `audit/cases/known_failing_seeds.py`. What a seed draws changes with the protocol, so each needs a story before its mark is removed.

## Attacks
None, since there is no fix.
