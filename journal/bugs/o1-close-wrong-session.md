Fixed. **O1: `session close NAME` deleted a different session.** A name that no session had any longer was taken for the start of an id.

## How it showed

Found by the independent review of `171906a`.

With sessions named 1, 2, 3 and so on, repeating `session close 7` closed the session whose id began with 7, and printed "7 is closed".
The case is `audit/cases/closing/close_wrong_session.py`.

## Cause

`Survey::find` fell back from names to the start of an id, of any length. Every command found its session that way.

## Fix

A command that acts (`close`, `save`, `move`, `resume`, `upgrade`, `token`, `revoke client`) takes a name or a whole id, and nothing else.
A longer minimum would only have made the mistake rarer. `session show` and `logs` change nothing, and still take six or more digits.
A name that could be read as a whole id is refused when a session is created or restored. `close` and `save` print the id that they acted on.

## Cost

The start of an id no longer works for those commands. The error gives the whole id.

## Tests

`a_name_that_no_session_has_is_never_taken_for_the_start_of_an_id`, in `crates/cli/tests/operator/commands.rs`. With the fallback put back, it printed
`statite session close e: e is closed`. The first case now ends with the repeated close exiting with 2, and the other session untouched.

## Attacks

The first case was run again, and the bug did not show. Each command that takes a session was read for another way to a partial id, and none was found.
