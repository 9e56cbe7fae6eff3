Fixed. **O108: `resume` finished a restore that had been cut short, and did not say that the original had run on since the save.**

## How it showed
Found by a tester of the commands. The original was resumed, acknowledged 100 inputs and was closed. `resume` then started the old state, and said only that it was serving.

## Cause
It named only the sessions that had owned the state after this one, and this one had never owned it.

## Fix
It says whose save the session is, how many inputs that has acknowledged in all, and that any after the save are missing. Only the save shows how many those are, so repeating `restore` says more.

## Cost
It says so even if nothing is missing.

## Tests
`finishing_a_restore_says_that_the_original_has_run_on` printed only "copy is serving" without the fix.

## Attacks
A tester cut a restore short, ran the original on, closed it and restarted every host. The first `resume` gave the original's true count. No test was changed.
