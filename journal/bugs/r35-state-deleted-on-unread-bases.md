Fixed. **R35: after a restart, a crew deleted the last sound state of a session because it counted on bases that nobody had read.** It takes rotten bases on every voter.

## How it showed
Found while fixing K4. Once the simulator checked what is kept after two damaged disks, about one seed in 700 failed. The voters' bases rot and their hosts restart. The new
source then releases a former member that has a sound base, or trims a log that began at the first turn. A moment later every base turns out to be unreadable.

## Cause
A host reports the bases whose files it finds. Releasing (`source/mod.rs`) and trimming (`source/directives.rs`) needed only two such reports.

## Fix
A source does neither until it has a copy that has reached the end of the log. After a restart, that shows that some base could be read.

## Cost
Former members and old entries stay for as long as the source takes to load the session.

## Tests
`a_former_member_is_kept_until_a_restarted_crew_has_rebuilt_the_session`. The stories have no rotten bases, so trimming is left to the simulator.

## Attacks
A tester took the fix out, and the story failed. The change was read for a source that must trim before it can get a copy, and none was found. No real disks were tried.
