Fixed. **O83: a running session could not be saved over a link that was slower than it wrote its log.** Nothing was lost.

## How it showed
Found by a tester of the fix of [O68](o68-save-outrun-by-moves.md), with 400 KB of inputs a second over 1.5 Mbit/s. After 160 s the command said "its log does not hold entry 34192".

## Cause
The log was trimmed while it was being copied. Each attempt then took the source's newest entry for its end, and so had a long log to copy again.

## Fix
Later attempts keep the first end that a source has confirmed. The base that had the log trimmed is beyond that end, so it is a whole save by itself, and a host keeps it while it is read.

## Cost
None: a save still has every input that was acknowledged before the command began.

## Tests
`with_a_log_that_is_trimmed_meanwhile` in `audit/cases/saves/save_outrun_by_moves.py` failed with "its log does not hold entry". It also restores the save, and reads the last note from before it.

## Attacks
A tester ran that case with a fault 8 s into the save: all three hosts were killed and restarted, or one came back empty. Both saves ended, in runs of 51 s and 102 s, and were restored with the last note.
