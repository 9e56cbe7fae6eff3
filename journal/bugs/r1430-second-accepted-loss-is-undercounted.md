Fixed. **R1430: after two accepted losses from one backup, a plain power cut leaves the session `disputed`, and `resume` refuses.**

- **Promise.** docs/outside-service.md: the session logs how many noted effects were given up, and later recoveries accept that many. R1210 is claimed fixed.
- **Trigger.** The hosts go back to the same backup twice, each time losing one effect, and each time an operator gives `--accept-loss --without-service`. A later power cut harms no disk.
- **Harm.** It stops with "the outside service has applied 3 effects, and the log holds 1". `resume` exits with 2 even with both flags.
- **Cause,** from reading. The first `LostEffects` note is lost with the second rollback. Stations keep only the last effect's number, which they reset at each generation. So the count is 1 where 2 were lost.
- **Runs.** It failed 3 of 3, and its control passed each time. It cannot be set up on `662efd6b`, where the service never applies the next order.

Found by the tester of effects and apps.

    audit/cases/run second_accepted_loss_is_undercounted

## Fix
A note's count of effects now includes the lost ones, so the stations carry the total from one generation to the next.

## Cost
None.
