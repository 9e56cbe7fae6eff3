Fixed. **O2683: a `close --save` that did not begin cancels the last turn of a later plain close.**

A model found it by interrupting the command, and by stopping the site's stations. The session served on, and a later close skipped the app's last turn and said nothing.

## Cause
The command first logged that a save was awaited, and then asked for the close. The first note is what makes a close skip the last turn, and nothing took it back.

## Fix
`Request::CloseForSave` has the source log that note in the entry that stops the turns. So a session that serves never awaits a save. The command first logs only that a save has begun, as `session save` does, which also keeps it from stopping a session whose site is out of reach.

## Cost
After such a failed command, a plain close gives the last turn and then stops at `unsaved`, as after an interrupted `session save`.
A session below version 7 goes on as before. So does one that was left awaiting a save before it was raised, though its close too stops at `unsaved`.

## Tests
`audit/cases/closing/failed_close_with_save_cancels_the_last_turn.py`, and the story `no_fault_leaves_a_session_that_serves_and_awaits_a_save`.
