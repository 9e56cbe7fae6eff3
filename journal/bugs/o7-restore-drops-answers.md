Fixed. **O7: answers that came during a close never reached the app.** After an unconfirmed save, it could also be given another effect's answer.

## How it showed

Found by the independent review of `171906a`.

A session was closed, saved and restored while its service answered three effects. The app was given the answer to its fourth alone. The case is
`audit/cases/saves/restore_drops_answers.py`. The second part was found by reading.

## Cause

A closing session logs an answer without running the app, and forgot the effect. And an unconfirmed save may end with an effect that was never committed, whose key the original then used for another.

## Fix

The ledger keeps the effects that were answered during a close. A restored session sends them again under their keys, and the service repeats its answers.

For the second part no choice is always right. An effect that was committed needs its old key, or it is applied twice, and one that was not needs a new key. A save's disks do not
tell which it was. So a save records how far its log is known to be committed: by a host's word, or because a majority has it in one term. `restore` refuses a save with an unanswered effect beyond that,
or with any from a recovery that nobody had confirmed, and says what would settle it. `--accept-doubtful-effects` overrides this.

## Cost

One field in the ledger, and two in a save. Restoring some unconfirmed saves needs a flag.

## Tests

In `crates/cli/tests/operator/saves.rs`, `a_restored_app_is_given_the_answers_that_came_during_the_close` found 0 of 3 effects to send again without the fix, and
`effects_that_may_never_have_been_committed_are_not_restored_unless_that_is_accepted` printed `Restored job`. In the first case, the app now gets answers 1 to 4.

## Attacks

The first case was run again, and the bug did not show. Answers that arrive after the last save of a close were followed through the code: the save has those effects as unanswered, so they are sent again.
