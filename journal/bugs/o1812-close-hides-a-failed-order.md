Fixed. **O1812: a close hid that the session's last work order had failed.**

Found by a tester who closed a session during a call of 2 s, which the server answered with 500. The command exited with 0, the headset was told `closed`, and no log had a line about it.

## Cause
A close stopped turns at once, and logged later answers without running them. Only a restored session would ever have been given them, and nothing made anyone save it.

## Fix
A close [first gives the app its answers](../answers-during-a-close.md). Where it cannot, the command names the effects, and a rejection or a failed turn keeps the session as `unsaved`.

A *success* that the app has missed is named, and does not keep the session. That takes a suspended app, an outage of the service of over 5 s, or an app that never stops making effects.

## Tests
`audit/cases/run O1812`, and the stories in `finishing.rs`. The simulator checks that no input or upgrade runs once a close has begun.
O7's case needed answers that come after the last turn, and got them by waiting 1 s. It now waits until the client has been told of the close, and demands the same.

## A second reading
A model that had not written the fix judged a missed success to be a limit, and no loss. The service has done the work, and the close was to delete the state that the answer would have changed.
An app that has been given a failure and only sets a timer to try again tells nobody, and the close then exits with 0. That is so of any work that an app has put off when it is closed.
