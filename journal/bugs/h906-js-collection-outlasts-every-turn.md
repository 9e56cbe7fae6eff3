Fixed. **H906: a garbage collection that no turn could finish stopped a JavaScript app.**

Found by the tester of apps and SDKs. An app that made no garbage stopped for good with 168 to 252 of 384 MiB in use, and at 74 MiB with a `turn_time` of 250 ms.

## Cause
QuickJS collects within whichever turn passes its threshold. If that took longer than `turn_time`, the turn was undone with the threshold. The host called `statite_collect` before the second attempt, but that left the threshold as it was, so the attempt collected again.

## Fix
`statite_collect` sets the threshold to one and a half times the heap, as QuickJS does, or lower if the limit on memory is near.

## Cost
Each such collection still costs one attempt that runs out of time, and a move. The collection itself must fit in `start_time`. An app gets the fix only when it is built with the new SDK.

## Tests
`audit/cases/run H906`.
