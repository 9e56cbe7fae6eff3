Fixed. **O934: what a `queueMicrotask` callback did before it threw was lost.**

Found by a tester who followed up others' leads. After `resume` the callback's note was gone, and no input was reported as failed.

## Cause
That job has no promise, so its exception failed the turn. The retry took that for running out of something, and dropped the job.

## Fix
An exception from any job is now an uncaught error like the others, which covers `FinalizationRegistry` too. `queueMicrotask` goes by way of a promise, so that a callback which does run out is reported.

## Cost
An app gets the fix only when it is built with the new SDK.

## Tests
`audit/cases/run O934`.
