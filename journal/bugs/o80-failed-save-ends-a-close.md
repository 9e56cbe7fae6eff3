Fixed. **O80: a save that failed let `close --save` delete a session that no save held.** The fix of [O57](o57-close-overtakes-a-save.md) brought this in.

## How it showed
Found by a tester of that fix. A restored session had taken no input yet. `close --save` found its disk full, and the session was kept as `unsaved`. `session save` found the disk full too, and the session was deleted.

## Cause
A save begins by having the session log that nothing is saved yet. That note replaced the one by which a close awaits a save, and holds a session only if it has taken an input or made an effect of its own.

## Fix
A save that has only begun no longer replaces that note.

## Cost
None.

## Tests
`after_a_last_save_has_failed` in `audit/cases/closing/close_overtakes_a_save.py`, which fails without the fix.

## Attacks
A tester restarted every host after the last save had failed, and then ran a failing `save` and a plain `close`, twice each. The session was kept, and a `close --save` with room then saved all of it.
