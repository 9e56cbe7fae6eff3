Fixed. **R13: a client that had heard of a stale crew ignored the real one for good,** and was told that less was saved than is.

## How it showed
Found by the independent review of `171906a`.

Two stories.

## Cause
The client shut out every term below that of any recovery that it heard of. A stale crew reported its dispute as if it were the session.

## Fix
The rounds of [R8](r8-recovery-behind-an-earlier-one.md) leave no mark, since the real crew answers the new round. A crew says `disputed` to clients only once its census has shown that it is the newest.

## Cost
While hosts are silent or ahead, clients of a disputed session hear `recovering`.

## Tests
`a_client_that_has_met_a_stale_crew_is_still_served_by_the_real_one` and `a_newcomer_is_served_by_the_real_crew_while_a_stale_one_is_in_range`, which were the first cases.

## Attacks
Both first cases are here with their demands unchanged. Nothing new was found, in the stories of former crews or in the simulator.
