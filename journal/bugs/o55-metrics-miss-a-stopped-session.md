Fixed. **O55: a session that had lost its majority was in no metric, so no alert fired.**

## How it showed
Found by a tester of the operator's tools.

Both followers were killed. The session was `sourceless` in `status`, but the hosts that were left called themselves healthy, and `statite_session_states` counted nothing.

## Cause
That gauge left followers out, so that a session counts once. A source that hears no majority steps down, and is then a follower.

## Fix
A follower that hears no source counts its session as `sourceless`, unless that is closed. The alert on sessions that are not serving covers the new state as it stands.

## Cost
One more flag in a host's status. A session with no source can count on several hosts, and so does one whose follower is cut off from a crew that is serving.

## Tests
`majority_lost` in `audit/cases/tools/metrics_miss_a_stopped_session.py`, which failed without the fix.

## Attacks
None yet.
