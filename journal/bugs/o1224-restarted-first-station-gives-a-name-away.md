Fixed. **O1224: one restart of a site's first station gives a silent session's name away.**

- **Promise.** No two open sessions have one name. This is the part of O911 that was claimed fixed.
- **Trigger.** A site gets its first stations while a crew is silent. One of them is killed and started on its own, unharmed disk. `session create` asks for the silent session's name.
- **Harm.** Two sessions serve under one name.
- **Cause.** `allow_for_earlier_sessions` is remembered only in memory. At its next start the station is listed and has no records, so it claims `Coverage::Whole`.
- **Runs.** 3 of 3. The control always passed.

Found by the tester of the stations' and commands' fixes.

    audit/cases/run restarted_first_station_gives_a_name_away

## Fix
A station claims to know all of its site's sessions only after `statite station --init --new-site`, and only until it restarts. [a-first-start.md](../a-first-start.md) has the design.
