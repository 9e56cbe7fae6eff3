Fixed. **R904: A recovered crew that has set is confirmed without asking the service.**

Found by the tester of recovery and stations.

## How it showed
Hosts and stations were put back from one backup, the crew on it had set, and a host declined to join. The service knew better and was never asked.
The session served without two acknowledged inputs, and a new effect went out under a used key.

## Cause
A source out of range confirms a recovery when a host declines, since that host may be waiting for it. The time for the service and clients to object ran although it could hear neither.

## Fix
Such a source confirms only the crew. `Note::Vouched`, and so every turn and effect, waits for a source in range, whose time for objections starts then.

## Cost
Such a recovery takes 0.5 to 1.5 s longer, by the timeouts. That was not measured.

## Test
`audit/cases/run set_crew_never_asks_the_service`, and the story `a_crew_that_has_set_runs_no_turn_until_a_source_in_range_has_asked_the_service`.
