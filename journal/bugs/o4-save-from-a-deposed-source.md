Fixed. **O4: a save from a deposed source was called confirmed.** It had 10 of 110 acknowledged inputs.

## How it showed

Found by the independent review of `171906a`.

A source was parted from its crew and frozen, and its successor served on. It woke as an operator who could reach only it saved the session.
The case is `audit/cases/saves/confirmed_save_lacks_inputs.py`.

## Cause

The save asked only whether the source had committed its own log. A deposed source that was idle has.

## Fix

A host's status says whether it holds the lease, at the same instant as it gives the end of its log. A save is confirmed only through an end that was read under a lease,
after the command began, and then committed in the same term. A save also leaves out the hosts of a crew that old disks have brought back, and waits for an election that is under way.

## Cost

One field in a host's status. A save without a source can take 2 s longer.

## Tests

`a_save_is_not_confirmed_on_the_word_of_a_source_without_its_lease`, in `crates/cli/tests/operator/saves.rs`, found 2 of 5 inputs when the lease was ignored.
The story `a_source_that_was_deposed_while_it_was_frozen_claims_no_lease` covers the host's side. The first case now says `confirmed = False`.

## Attacks

The first case was run again, and the bug did not show. Saves were also made while their source was restarted, as described under O2, and none lacked an input.
