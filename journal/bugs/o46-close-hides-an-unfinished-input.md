Fixed. **O46: a client was told `closed` while the app was still handling one of its inputs, and nobody heard when that input failed.**

## How it showed

Found by a tester of the fixes of O38 and O41.

A JavaScript handler was waiting for an answer when its session was closed with `--save`. Its client was told `closed`, with all of its inputs acknowledged and none failed.
The handler then failed in the restored session, and neither that client nor the one that joined under its number was told. Without a restore, the input was simply never finished.

## Cause

A close looked only at the outputs and failures that were already in the ledger. A restore drops the numbers of unfinished inputs, with the rest of the clients' streams.

## Fix

A client with an unfinished input is told `discarded`, by the source and by the tombstones, like any other that may lack an output or the report of a failure.

Two other fixes would give wrong answers. Failing those inputs at the close is false if they finish after a restore. Reporting the failure in the restored session would name a number that belongs to another input there.

## Cost

A client whose handler waits for ever, as a subscription might, now ends with `discarded`. It is not told which input was unfinished, nor whether that failed after a restore.

## Tests

Case `close_hides_an_unfinished_input`. Without the fix: ``its input has failed, and it was told only `closed` ``.
`a_client_whose_input_is_unfinished_is_not_told_closed` also covers a client that returns after the deletion, and one with nothing unfinished.

## Attacks

The first case was run again, and the bug did not show. A tester closed a session that then stayed `unsaved`. Its idle client, with an unfinished input, was told `discarded` without waiting for the deletion.
