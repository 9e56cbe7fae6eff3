Fixed. **O142: an interval ended silently after three ticks if its callback returned a rejected promise that the app handled later in the same turn.**

## How it showed
Found by a tester of the fix that lets a timer's callback return a rejection which the app has handled.

## Cause
A tick counted as failed if its promise had no handler when the callback returned, which is before the turn's other jobs have run.

## Fix
Handling that promise within the turn starts the count of failed ticks afresh. Such a tick still ends the interval if the two before it really failed.

## Cost
The app must be built again.

## Tests
`audit/cases/run O142` is the finder's, and failed without the fix.

## Attacks
A tester read the change and ran its cases again, and tried nothing else.
