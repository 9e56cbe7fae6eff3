Fixed. **T2622: a healthy source handed the session back to the host that clients could not reach, for as long as the fault lasted.** Nothing was lost.

## How it showed
A model found it on real processes, with the source's ground link 1.3 s late. Clients had an outage of 1 s every 2.3 s, and there were 14 handovers in 15 s.

## Cause
The late host heard the complaints that had been on their way, and reported them. The rule for complaints was the only one that did not ask whether its successor had just failed.

## Fix
A host that has fled says so in its reports for 10 s, and [the judge](../one-judge-of-moves.md) goes back to it only if it must. A follower's complaint makes that a must only if the source itself cannot hear that client, or hears it complain too.

## Cost
None was measured.

## Test
`audit/cases/run T2622`, and `a_source_whose_ground_link_is_late_is_left_once_and_nobody_is_refused` in `crates/protocol/tests/stories/late_links.rs`.
