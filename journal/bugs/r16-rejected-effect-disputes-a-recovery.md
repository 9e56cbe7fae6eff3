Fixed. **R16: one effect that a gateway answered with 500 made a later harmless restart `disputed`,** and no flag helped.

## How it showed
Found by the independent review of `171906a`.

`audit/cases/effects/rejected_effect_disputes_recovery.py`.

## Cause
The service's count and digest were compared with every effect in the log, including those that never reached it.

## Fix
The ledger keeps two more digests, which leave out the effects answered with 500 or more, and with 300 or more. The service may match any of the three. If it matches none and has no more effects than the log,
`--accept-loss --without-service` carries on. A count that was too low used to pass unchecked, so rejected effects could hide lost ones. It now passes only if it is below the number that succeeded.

## Cost
Two more hashes of each effect, and 32 bytes in the ledger.

## Tests
`a_service_may_lack_the_effects_that_failed_and_may_not_have_others_in_their_place`. The first case failed with "the session is disputed", and now passes.

## Attacks
The first case and its control pass again. By reading, a service that applied some of the effects that were answered with 500 and not others still causes a dispute, which `--accept-loss --without-service` ends.
