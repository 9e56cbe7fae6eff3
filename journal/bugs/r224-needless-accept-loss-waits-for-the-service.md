Fixed. **R224: after a plain power cut, a needless `--accept-loss` made the recovery wait for a service that was down.** Without that command it would have reopened in 3 s.

## How it showed
Simulator seed 73002813, with [fitted timeouts](../fitting-timeouts.md). Its operator resumed the session during the 2 s for objections.

## Fix
The service is waited for without limit only if a mark is missing or ahead, or a host or client has objected.

## Tests
`accepting_a_loss_that_nothing_shows_does_not_make_a_recovery_wait_for_the_service`.
