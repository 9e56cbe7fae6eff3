Fixed. **O2769: a plain close abandons acknowledged inputs that await a job, and does not tell the operator.**

A model found it. Three inputs were each to send an order after a job. The close exited with 0 at once, and no order was sent.

## Cause
The list of what a close must wait for, and the list of what keeps a session, knew only effects and calls.

## Fix
Jobs run, and the app is given their results, for as long as it is given answers. It also finishes an event's steps. Inputs or jobs that are unfinished then are in [the account](../one-account.md), so the session stays `unsaved` and the command names them and exits with 1.

## Cost
An app with a long poll must end it in its last turn, and one with an endless chain of jobs must stop that, or be closed with `--save` or `--discard-unsaved`. A close with jobs takes up to 5 s longer, or the app's `closing_time`.

A timer is no debt. A retry that an app has put on a timer is kept only if its input is still unfinished.

## Tests
`audit/cases/closing/close_hides_abandoned_inputs.py`, the stories in `owed.rs`, and `a_client_whose_input_is_unfinished_is_not_told_closed`.
