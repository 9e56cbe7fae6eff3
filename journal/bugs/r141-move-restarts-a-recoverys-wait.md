Fixed. **R141: a planned handover during a recovery started its 2 s for objections afresh.** A session could then take over the 5 s of promise 17 to reopen. Nothing is lost.

## How it showed
Found by the independent check of `e18821d0`, in one of 104 power cuts. Two bystanders were dead. The crew re-formed after 0.4 s, and its source was hot after 1.2 s.
It was about to set, and handed over after 2.95 s. Its successor confirmed the log 2.09 s later, and the client was served after 5.3 s.

## Cause
Each source counted the 2 s from its own first look at the recovered log.

## Fix
Since `23473d4f` a source counts them from when it joined the recovered crew, which covers the cut above.

A successor that joined during the recovery still waited 2 s of its own. A source now tells its followers how much time is left. Each source still listens for 0.5 s itself.

## Tests
`handovers_do_not_begin_the_wait_for_objections_again` and `nor_does_one_to_a_host_that_has_only_just_joined`.
`audit/cases/run R141`, in a sky that forces several handovers. Reopening took 6.4 s and 6.5 s before the fix. After its first half, it took 5.1 s in one run and under 5 s in another, so the case is advisory.
