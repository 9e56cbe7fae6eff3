Fixed. **O1258: since the fix of O943, the example alert pages "A session is sourceless" in a healthy cluster whose sessions only move.**

**Promise.** Q136 and `docs/monitoring.md`: the alert is for a session that stays out of `serving`.

**Trigger.** No fault. A member that is removed from a crew counts in `statite_session_states{state="sourceless"}` for about 0.5 s, until it is released. The rule now holds each sample for a minute, and sums over hosts. So three such samples, of different hosts or sessions and up to a minute apart, last the two minutes.

**Harm.** A false page, which `statite status` cannot explain. By arithmetic, 600 sessions that each change a member every 150 s have about two such members at any instant. The alert would then hardly ever stop, and would hide a session that really has no source.

**Cause.** `sum by (state) (max_over_time(…[1m]))` in `docs/examples/alerts.yml`, together with `telemetry/metrics.rs`, which counts removed members. A former source that waits for its request to end (O1160) counts too, for all that time.

**Runs.** The case fails every run: the alert pages at about 29 of 33 evaluations. A run in real time, of six minutes, had a removed member in a fifth of its samples, as about 60 sessions would, and no refusal. With a scrape every 15 s, the rule paged for 8 of the 15 phases of that scrape. The earlier rule paged for none.

Found by the tester of apps and connectors.

## Fix
A session without a source does not move, so that state is judged on each host by itself, as it was before O943. A host that knows that it has left the crew no longer counts the session.

## Cost
A session without a source pages once for each of its hosts. Other states are still summed over hosts, so many short stops of different sessions can add up to a page.

## Test
The case failed without the fix.

    audit/cases/run alert_fires_on_ordinary_moves
