Fixed. **R39: after one damaged disk, an attempt to recover that had come to nothing made the next one wait for an operator.** Nothing was lost.

## How it showed
Found while fixing R19, by harsh simulator seeds 83010002 and 83019078.

## Cause
The host whose damaged log had been passed over still held the crew that it had tried to re-form. Once it had been replaced, the census took that for a rival recovery with a longer log.

## Fix
An attempt that has lost a majority of its hosts to the present crew can never lead or re-form. Only what it is known to have committed counts against the recovered log.

## Cost
None.

## Tests
`an_attempt_that_committed_nothing_does_not_hold_up_the_recovery_that_replaced_it` failed with "nothing is served".

## Attacks
Fresh simulator seeds, plain and harsh.
