Fixed. **O23: a save that damage had cut short exited with 0, and its restore did not say that it was short.** A script that saved and then closed by force deleted the only disks with the rest.

## How it showed
Found by reading the fix of [O22](o22-save-with-a-damaged-log.md), and reproduced with its case: the save left out acknowledged notes, said so only in its text, and succeeded.

## Cause
Where the log ended was added to the command's result after the save's summary had been written. The exit status did not depend on it.

## Fix
The summary stores it. `session save` keeps such a save and exits with 1. `session restore` names the entries that are left out, and gives `short_of` in JSON.

## Cost
One more field in a save's summary.

## Tests
`audit/cases/saves/save_with_a_damaged_log.py` now checks the exit status, and restores each short save. Without the fix, `one_sector` failed with "the save exits with 0".

## Attacks
Only read, for other ways in which a short save succeeds. None was found. The changed lines of the case and of the audit's `Scene.save` check more than before.
