Fixed. **O70: an upgrade that had succeeded was reported as `upgraded: false` if another had been tried before the command asked again.**

## How it showed

Found by reading.

## Cause

The ledger keeps only the last attempt's outcome, and any earlier request was refused.

## Fix

If the session runs the version that was asked for, the upgrade is done. Otherwise a request whose turn has passed has an unknown outcome, and `upgraded` is null. One whose own turn went to another version is still refused.

## Cost

None.

## Tests

`an_upgrade_that_succeeded_is_not_called_refused_because_another_has_been_tried_since`, which got the refusal without the fix. It tests the ledger's answer. No test makes the command itself miss its outcome.

## Attacks

A tester raced 60 upgrades, three at a time with one command frozen, and compared each report with the hosts' logs. None that ran was called refused, none that did not was called done, and eight that ran were called unknown. No test was changed.
