Fixed. **T2621: a source whose ground link was 0.7 or 0.8 s late kept its session, and its clients were refused again and again.** Nothing was lost.

## How it showed
A model found it on real processes. With three good hosts in range, the client was refused 7 or 8 times in 15 s.

## Cause
Two clocks disagreed. The client complained only after 600 ms with no acknowledgement at all, which a late but steady stream never gives. Its refusal was due 1.8 s after the last hello that had been answered.

## Fix
It complains by the clock of the refusal. This needs the fixes of [T2741](t2741-late-station-keeps-its-sessions-moving.md) and [T2622](t2622-session-returns-to-a-late-host.md), or the session would never rest.

## Cost
A client whose round trip to every host is over about 0.7 s now complains all the time. That costs one or two futile moves at first, and then one after 30 s, 60 s, 120 s and every 240 s.
Hosts of the previous release have no such back-off, so upgrade hosts before terminals.

## Test
`audit/cases/run T2621`, and `a_source_whose_ground_link_is_late_is_left_once_and_nobody_is_refused` in `crates/protocol/tests/stories/late_links.rs`.
