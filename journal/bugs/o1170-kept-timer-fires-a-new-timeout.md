Fixed. **O1170: after an upgrade and a resumption, a JavaScript timeout of an hour fires at once.**

**Promise.** docs/javascript.md: the old version's timeouts "have no callbacks in the new version, so they are ignored". A timer fires when its deadline is reached.

**Trigger.** A timeout's callback throws, which suspends the session. The operator upgrades it and resumes it, as docs/sessions.md advises. The new version sets a timeout in `importData`, and that gets the failed one's number. Each version counts from 1, so an app's first timers are the likeliest.

**Harm.** The new callback runs at once, and not when it is due. In the case, a lock on a rotor that should last an hour has lapsed after 3 s. Nothing reports it.

**Cause.** Since the fix of O928, `Unfinished::for_next_version` passes the kept `Timer { id }` on. `exported` in prelude.js cancels the old timers, but `timer_cancel` does not reach a kept event. `lastTimer` starts at 0 again, so `timer(id)` finds the new callback.

**Runs.** 3 of 3. The control, in which nothing throws, passed 3 of 3.

Found by the tester of apps, SDKs and clients.

## Fix
`timer_cancel` and `timer_set` withdraw the kept event of that timer. So an app in any language that reuses a number is covered, and none needs to be built again.
A revision on the tape keeps earlier turns as they ran.

## Cost
One byte on the tape of such a turn.

## Tests
`audit/cases/run O1170`, and `a_kept_timer_that_is_set_again_does_not_fire_early_unless_the_log_says_that_it_did`.
A tester suspected that a kept timer could still fire after an upgrade had cancelled it. `a_kept_timer_does_not_fire_if_either_version_cancels_it` shows that it does not.
