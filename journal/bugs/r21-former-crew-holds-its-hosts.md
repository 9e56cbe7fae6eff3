Open. **R21: a former crew kept its hosts from the real one.** One that re-formed while the real crew was out of reach served nobody, but it never dissolved, and the session could not move to its hosts. It still does if the session was recovered before, and the former crew has made a base of its own.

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
`a_former_crew_that_has_re_formed_is_deleted_once_it_hears_that_the_later_one_is_running`, and `holds_its_hosts` in `audit/cases/former_crew_and_a_silent_host.py`, which failed with "cannot move".

## Attacks
A former crew of a closed session was never deleted, since no later crew was running. And one whose three disks were put back served the closed session again, although a learner had its tombstone.
A census now carries that tombstone, and the stale crew takes it as it is: `a_former_crew_that_has_re_formed_is_deleted_once_it_hears_that_the_session_is_closed` and
`a_learners_tombstone_keeps_a_closed_session_from_coming_back`.

That fix deleted a live session. A close by force reached one follower and failed, and the others replaced it and served on. At the next power cut the census found its tombstone, and all three deleted their logs.
A tombstone that no confirmed log stands behind is now taken only by a crew whose log ends before the tombstone's crew began. `a_power_cut_does_not_delete_a_session_that_outlived_a_failed_close` failed with
"acknowledged inputs are deleted", and `a_former_crew_is_deleted_by_the_tombstones_of_a_later_one_that_was_discarded` shows that a former crew still goes. This last change has not been attacked in turn.
It has a price: if a session is deleted without a source, all three voters' disks are put back, and its learner is silent until they have re-formed, the session comes back.

The audit found it again in seeds 330054, 330056, 331001 and 331002, and `after_an_earlier_recovery` in the same file shows it. That is a race, so the case is reported and decides nothing. From reading, a base that the former crew cut
in its own higher term counts as work that the real crew may lack (`holds_more_than`), so its holder never deletes it. No fix has been tried.
