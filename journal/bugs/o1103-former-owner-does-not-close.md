Open. **O1103: after a power cut, a former owner whose copy made its effects does not close without `--force`.** Nothing is lost.

Found by CI, where the last step of R72's case failed. It passed at `193c9407`, so a fix brought this in. `close` says that the session waits for the service to answer 5 effects.

A model that had not split that case in two compared it with the earlier one, and found the same steps, flags and limit.

## Cause
Not traced. The likely one is the fix of O901: stations no longer note a former owner, and a source calls the service only for effects that have been noted. That fix stays, since O901 lost acknowledged inputs.

## Test
`audit/cases/run unlogged_rejection_disputes_recovery:the_original_then_closes`, which has the same steps and limit as before.
