Open. **K2090: the simulator's oracle forgets that an unknown call is to be told again if a second upgrade follows, and so reports a breach of safety.** No call was sent twice.

Found in 1 of [50,000 fresh seeds](../simulator-excuses.md#with-named-services-and-the-stations-link), which has two upgrades within 0.15 s.

## Cause
After an upgrade the app is told again of each unknown call. `CallHistory::on_upgrade` works that out afresh at each upgrade, and so drops a telling that an earlier one still owes.
By reading, that happens only if the app has given the call up meanwhile. The newest version then hears of a call that is already given up, which is true and needless.

## Fix to try
Have `on_upgrade` keep what is owed. The seed passes with that change, which loosens a check and has had no second reader. Or have the source drop the queued event of a call that has been given up.

## Test
`an_unknown_call_is_retold_after_two_upgrades_in_a_row` is expected to fail.
