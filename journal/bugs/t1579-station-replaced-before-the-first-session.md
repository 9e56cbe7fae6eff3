Partly fixed. **T1579: at a site that has had no session, the manual's steps for replacing a station are refused.**

- **Promise.** Add the replacement, and then revoke the old one while it runs (stations.md). New clusters need no `--init`.
- **Trigger.** Those two commands, before the site's first session.
- **Harm.** The new station stays `catching-up` beside two that are `up`. `revoke` is refused, and advises starting stations that run. The first session ends that.
- **Cause.** `add-stations` initialises only the new station. In `station/catch_up.rs`, `on_catch_up` then drops the others' pages, and their own `has_copied` is false since they are not initialised.
- **Runs.** Case `station_replaced_before_the_first_session` failed in 3 of 3 runs, and its control passed in all.

Found by the tester of the operator's tools.

## Fix
A station that is not initialised counts as having copied another if neither the other stations nor the hosts in reach know of a session of the site. If it does have another disk, it stays in the site, and can return to that.

## What is left
Before the first session, the last of the site's first stations can be revoked only after `--init` or with `--discard-records`, and an added station stays `catching-up` beside it.
It looks exactly like a station whose disk is not mounted beside silent crews, and revoking that would drop the only records. The case is `both_at_a_new_site`.
