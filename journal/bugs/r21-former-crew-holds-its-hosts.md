Fixed. **R21: a former crew kept its hosts from the real one.** One that re-formed while the real crew was out of reach served nobody, but it never dissolved, and the session could not move to its hosts.

## How it showed
Found by the independent check of the promises.

`audit/disasters.py --still --stories hidden_crew`, seeds 324100 and 324101, at `2e194e7`. With every host back, `session show` listed two sources, and `session move --to` failed for all of 30 s.

## Cause
Its terms are higher than the real crew's, so its members took that for the older one.

## Fix
A host of a crew that was never confirmed deletes its replica once its census shows a confirmed crew that is running, has a base, and holds all that the host does.

## Cost
None.

## Tests
`a_former_crew_that_has_re_formed_is_deleted_once_it_hears_that_the_later_one_is_running`, and `holds_its_hosts` in `audit/cases/recovery/former_crew_and_a_silent_host.py`, which failed with "cannot move".

## Attacks
A former crew of a closed session was never deleted, since no later crew was running. And one whose three disks were put back served the closed session again, although a learner had its tombstone.
A census now carries that tombstone, and the stale crew takes it as it is: `a_former_crew_that_has_re_formed_is_deleted_once_it_hears_that_the_session_is_closed` and
`a_learners_tombstone_keeps_a_closed_session_from_coming_back`.

That fix deleted a live session. A close by force reached one follower and failed, and the others replaced it and served on. At the next power cut the census found its tombstone, and all three deleted their logs.
A tombstone that no confirmed log stands behind is now taken only by a crew whose log ends before the tombstone's crew began. `a_power_cut_does_not_delete_a_session_that_outlived_a_failed_close` failed with
"acknowledged inputs are deleted", and `a_former_crew_is_deleted_by_the_tombstones_of_a_later_one_that_was_discarded` shows that a former crew still goes. A tester read this last change and found no way past it.
It has a price: if a session is deleted without a source, all three voters' disks are put back, and its learner is silent until they have re-formed, the session comes back.

The audit found it again in seeds 330054, 330056, 331001 and 331002, in sessions that had been recovered before. A base that the former crew cut in its own higher term counted as work that the real crew may lack,
so its holder never deleted it. Now a base that the host's own log leads to is judged with that log, whose crew shows that nothing in it was acknowledged (`holds_more_than`).
`a_former_crew_of_a_recovered_session_is_deleted_although_it_has_made_a_base` waits for that base, and failed with "the former crew keeps its hosts". `after_an_earlier_recovery` does the same with real hosts.
