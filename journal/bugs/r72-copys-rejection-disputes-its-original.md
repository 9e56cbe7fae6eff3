Fixed, where the site has stations. **R72: after a plain power cut, a suspended original was `disputed` if its restored copy had had one of their shared effects rejected.** It could then be closed only by force. Nothing was lost.

## How it showed

Found by a tester of the fix of [R43](r43-restore-repeats-a-rejected-effect.md), which brought it in.

## Cause

A session that has given up its state calls nothing, so its log lacked the rejection. Its recovery then found effect 2 missing from the service's position.

## First fix

Such a session searches for unanswered effects whose rejection would explain the position. With small bodies that finds one among 256, or any among about 14. Beyond that the original is still disputed.

The first fix accepted any position with fewer effects than the log. That let a rollback pass, which was [R75](r75-short-position-hides-a-rollback.md).
Trying every set of effects that may have been left out would take up to 2²⁵⁶ digests. Asking the copy would make the original's recovery wait for the copy's hosts.

## Cost

That of R75.

## Tests

`power_cut_after_the_copy_had_a_rejection` in `audit/cases/recovery/unlogged_rejection_disputes_recovery.py`, which found the original disputed without the fix.
`many_unlogged_rejections_among_many_effects_are_found` shows what is left, and still failed.

## Attacks

Its finder's first case passes too. There the original has a sixth effect of its own and is closed after the restart, and the service applies 1, 3, 4, 5, 6.
A rollback to when the copy had the state was R75.
With every second effect rejected, the original was confirmed if it had 14 unanswered, and disputed if it had 100.

## With stations
The marks of the [stations](../endings-at-stations.md) show a rollback, so such a session does not ask its service at all. The search is deleted, with its tests.
`a_session_that_has_given_up_its_state_is_recovered_without_its_service` has every second of 200 effects rejected.
