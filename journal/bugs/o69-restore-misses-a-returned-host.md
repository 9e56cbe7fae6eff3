Fixed. **O69: a restore did not start its session if the source was a host that had been silent when the command began.** It waited 20 s and exited with 1, with every host up. Nothing was lost.

## How it showed

Found by a tester of the operator's tools, who started a host during the upload.

## Cause

Founders are chosen from all hosts, but the new owner was told of its ownership only through those that had answered the first survey.

## Fix

While that does not succeed, the hosts are surveyed again every second.

## Cost

None.

## Tests

`meanwhile` in `audit/cases/saves/restore_misses_a_returned_host.py`, which printed "has not started yet" without the fix.

## Attacks

A tester ran the case and its control again on a later build, and tried nothing more. No test was changed.
