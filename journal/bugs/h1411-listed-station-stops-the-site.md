Fixed. **H1411: an `apply` that lists a station which is not running yet stops every session of its site, although its two other stations are well.**

**Promise.** The configuration can be changed while sessions are served, and `apply` refuses a change that would strand one (Q107, Q112). One station that is down stops nothing (Q29).

**Trigger.** Add `farm/3` to `book.stations`, and run `cluster apply` before that station is started. It exits with 0 and gives no warning. `add-stations`, which is the documented way, waits for the station and is not affected.

**Harm.** Nothing is acknowledged. `status` has `farm/1` and `farm/2` as `up`, and `session show` says that the session waits for those two "to answer". It does not name `farm/3`. Likewise, a site with three stations serves nothing if all three lose power and only two return (seen once).

**Cause.** Since O1222's fix, `Site::is_current_for` in `station/catch_up.rs` needs a copy of every listed station, so a new name in the list silences all the others. `apply` has no check for added stations.

**Runs.** 3 of 3. It is new: `662efd6b` served in 3 of 3. The control always passed.

Found by the tester of stations and commands.

## Fix
`apply` refuses to add a station that does not answer to a site that has others. A station that dies between that check and its first copy still stops the site until it starts or is revoked, which is the price of O1222's fix.

## Cost
Start a station before listing it.

## Test
The case failed without the fix.

    audit/cases/run listed_station_stops_the_site
