Fixed. **R1540: if the source is lost just as an operator gives up an effect, a later recovery is `disputed`, and `resume` refuses.**

- **Promise.** docs/outside-service.md: the session logs how many noted effects were given up, and later recoveries accept that many.
- **Trigger.** An operator gives `--accept-loss --without-service`, and the source dies about 54 ms later. The session serves. A later recovery asks the service for its position.
- **Harm.** It stops because the service has applied one effect and the log holds none. Only a forced close and a restore get past that.
- **Cause,** from reading. The count is only in the source's memory until `Confirmation::into_notes`, which comes after the entry that confirms the crew. The stations have forgotten the effect by then, so the next source counts none.
- **Runs.** The story fails every time. It has not been tried with real processes.

Found by the second reader of the replaced tests, in replacing `a_source_that_inherits_an_accepted_loss_keeps_the_keys`.

## Fix
Until the log has the count, a source reads each station's and repeats it in its notes. So the next source finds it there. That also covers a crew that is confirmed out of range.

## Cost
Such a later source keeps the count even if the service's position shows that nothing was lost.

## Test
`an_accepted_loss_of_an_effect_disputes_no_later_recovery_whenever_the_source_is_lost`.
