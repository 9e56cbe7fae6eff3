Fixed. **R1941: after a forced close that reached one voter and one station, a client is told `discarded` while the session serves on.** That breaks promise 7, as [R1940](r1940-one-tombstone-ends-a-client.md) did.

## How it showed
A reader who had not written R1940's fix found it in adding that rule to the `endings` model. The rule took any one station's record for proof, and the model already had a counterexample to that for the operator's command (`DiscardAtOneStation`).
R1940's story recorded the close at both stations or at neither. [O906](o906-failed-forced-close-deletes-later.md) and [O1274](o1274-upgrade-finishes-a-failed-close.md) have the same partition on real processes.

## Cause
A crew needs only one station. The other two voters serve until they hear from the station that has the close, and for good if that one is revoked or loses its disk first.

## Fix
The host uses the command's own rule: every station has the close. One is enough only if it says `Discarded`, which the command records after it has seen that.

## A second form
A forced close that was converted from `bf8c219` had one flag for two questions. The census that found no reopening ([O915](o915-upgrade-ends-a-reopened-session.md)) also marked it as proven, even if the other voters showed their logs.
The tombstone now has a flag for each. That census proves a forced close only if no voter shows the session open. Leaving the proof to stations and tombstones alone would not do: a session of that release which had one disk left has neither.

## Cost
After a forced close that failed, with a station and most voters silent, clients hear `unreachable` until one of those returns.

## Noticed and left alone
"Most voters" are those of the tombstone's own crew, here and wherever tombstones are counted. If that crew was left behind, its majority proves nothing about the session's present one. This is by reading, and the model has one crew of voters.

## Test
The story `one_station_proves_a_forced_close_only_if_it_was_told_that_the_close_succeeded`, the model's flaw `ToldOnOneStation`, and `a_converted_forced_close_is_not_told_while_other_voters_have_the_session`.
The story and the unit test were seen to fail without their fixes. Neither form has been shown on real processes.
