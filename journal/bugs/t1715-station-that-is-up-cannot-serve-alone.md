Fixed. **T1715: if both stations restart while a crew is out of reach, and one then fails, the other cannot serve that session, although it was `up`.**

- **Promise.** stations.md: `up` means that a station could serve the site alone. One that has heard from the other since it started serves running sessions.
- **Trigger.** Both stations restart on sound disks while the crew is frozen, and copy each other. One stops, and the crew returns.
- **Harm.** The session is not served, and is said to wait for both stations to answer. Nothing is lost.
- **Cause.** By reading: since the fix of O1613, copying a whole record no longer ends a station's doubt, and `readiness` ignores doubt about sessions that send no notes.
- **Runs.** 3 of 3. It passes 3 of 3 on the build before that fix. The control restarts only one station.

Found by the tester of the operator's tools.

    audit/cases/run station_that_is_up_cannot_serve_alone

## Fix
A station reports whose whole records it has copied since it started. A source counts those as read and kept when it ends a doubt, and still judges by the hosts' configuration. Recoveries are unchanged.

## Cost
Reports and copied pages have grown. Earlier builds of protocol 5 cannot read them.

## Test
The cases, and the model's `a_copy_of_a_whole_record_stands_in_for_its_facts` and `only_a_source_finds_that_no_record_is_lost`.

The latter empties only the added station. Without that limit the model finds a path that does not use this rule: its refills carry no facts, so it loses a close that a real refill would pass on.
A model that allows for that did not finish its search in the time given, and no longer showed the need for `NoteBeforeCatchingUp`'s rule.
