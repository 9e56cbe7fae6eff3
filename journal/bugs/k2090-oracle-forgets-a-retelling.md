Fixed. **K2090: the simulator's oracle forgot that an unknown call is to be told again if a second upgrade follows, and so reported a breach of safety.** No call was sent twice.

Found in 1 of [50,000 fresh seeds](../simulator-excuses.md#with-named-services-and-the-stations-link), which has two upgrades within 0.15 s.

## Cause
After an upgrade the app is told again of each unknown call. `CallHistory::on_upgrade` works that out afresh at each upgrade, and so drops a telling that an earlier one still owes.
By reading, that happens only if the app has given the call up meanwhile. The newest version then hears of a call that is already given up, which is true and needless.

## Fix
`on_upgrade` keeps what is owed. The bound is as before: one further telling for each upgrade at which the call was unknown, told and not given up.
Having the source drop the queued event was not chosen. An app that gives a call up in its first turn after a single upgrade is told of it too.

## Test
`a_telling_that_one_upgrade_owes_may_come_after_the_next_but_only_once`. The seed is still run, but changes of timing have redrawn it, and it no longer reaches the case.

A model that had not written the change read it, and found the bound unchanged.
