Open. **T1715: if both stations restart while a crew is out of reach, and one then fails, the other cannot serve that session, although it was `up`.**

- **Promise.** stations.md: `up` means that a station could serve the site alone. One that has heard from the other since it started serves running sessions.
- **Trigger.** Both stations restart on sound disks while the crew is frozen, and copy each other. One stops, and the crew returns.
- **Harm.** The session is not served, and is said to wait for both stations to answer. Nothing is lost.
- **Cause.** By reading: since the fix of O1613, copying a whole record no longer ends a station's doubt, and `readiness` ignores doubt about sessions that send no notes.
- **Runs.** 3 of 3. It passes 3 of 3 on the build before that fix. The control restarts only one station.

Found by the tester of the operator's tools.

    audit/cases/run station_that_is_up_cannot_serve_alone

## Why it is open
It is the cost of [O1613's fix](o1613-old-stations-end-each-others-doubt.md). Stations could safely end each other's doubt only if they told sources and each other by which configuration they had judged, which changes their messages.

## An attempt
In `51b3e585`, which is kept in history, a station in doubt reports whose whole records it has copied since it started, and the source counts those as read. The cases of T1715 and T1751 passed three times, and those of O1613, O1405 and T1606 once.

It was left out, since it loosens a rule of safety and is not shown to be safe. The model's search with one added station, two old disks and any one emptied failed, and passed only when narrowed to O1613's own faults.
The same path fails without the attempt. By reading that is the model's mistake, since its refills carry no close and real ones do. A corrected model, `69c0bc41`, did not finish the search.
