Fixed. **O150: while a crew was silent, `session list` left its session out and succeeded, and `session create` gave its name to an empty session.** `token` then opened that one.

## How it showed
Found by the review of `bf8c219`, by freezing the three members of a session among eight hosts.
By reading, there were more forms. With an earlier session of that name still lingering, `session close NAME` said that it was closed and `token NAME` opened it. `status` did not count the silent session.

## Cause
Names were known only to crews, and commands took silence for absence.

## Fix
[Stations record names](../endings-at-stations.md) before a session is founded. The list and `status` show a session that no answering host holds as `silent` or `missing`, `token` opens it, and other commands say what it waits for.
If the stations have restarted and two hosts that they have not heard from are silent, the commands say so and fail. `--name-is-unused` lets a creation go on.

Emptied stations beside a silent crew look exactly like a new site's, so [only an operator can say that a site is new](../a-first-start.md).

## Cost
`create` and `restore` need every station of the site, and a sync at each. A name may have at most 1,024 bytes.

## Tests
Both cases in `audit/cases/stations/silent_crew_loses_its_name.py` failed without the fix. `audit/cases/closing/stations_keep_endings.py` has empty and old station disks, an earlier namesake, two sites, and creations that race.

## Attacks
Only those cases, by the fix's author.

## Without stations
The command [refuses while silent hosts could hide this](../silence-without-stations.md). The case is `site_without_stations:a_silent_crew_keeps_its_name`.

## Without stations, a crew that has set loses its name

**Promise:** Q83, Q84, Q34. Its other forms, a missed save or close, were not tried.

**Faults needed:** none. `--stations 0`, and a sky that takes the crew out of reach until its next pass. The case freezes those hosts in place of the emulator.

**Harm:** `list` is empty and exits with 0, and `create` gives the name to a second session.

**Cause** (by reading, unless it says otherwise): `crates/sky/src/cells.rs:141` leaves out hosts that are out of reach; `crates/admin/src/names.rs:247`.

**Runs at 193c9407:** 5 of 5. The control (as silent, but in reach by the sky) passed 5 of 5.

**Fix:** hosts that are out of reach count as silent if they passed before a gap in the site's cover, within about the last orbit.

**Cost:** under such a sky, and without stations, `list` exits with 1 and `create` needs `--name-is-unused` while those hosts are away.

**The last form,** a crew that failed to hand over under unbroken cover, ended with [sites without stations](../no-sites-without-stations.md). Its case now has stations. Stations that are both emptied are [O911](o911-emptied-stations-give-a-name-away.md).

Found by a review of the code and the journal, and then reproduced.

Its case is `audit/cases/run set_crew_loses_its_name`. Line numbers above are those of `193c9407`.
