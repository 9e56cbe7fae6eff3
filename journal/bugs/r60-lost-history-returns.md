Fixed. **R60: after an accepted loss, one host that returned with the lost history passed for the real one if its term was higher.** `session save` saved that history, and the forced close that `session show` advised deleted the real one.
A plain power cut needed an operator again, or left the session recovering for good. The host never rejoined.

## How it showed
Found by a tester of the core, as [R33](r33-false-match-of-logs.md)'s case with some power cuts in the lost history.

## Cause
That of [R59](r59-given-up-crew-serves-again.md). Commands also took the holder with the highest term, and a host follows or joins only a crew that is newer than its own log.

## Fix
A waiver now outlasts later recoveries. Commands pass over a holder whose log another's crew has given up. Such a host also tells a running crew its term, and the crew moves beyond that, so that the host can be released or join.

## Cost
One election, and a new message between hosts.

## Tests
The four cases in `audit/cases/recovery/lost_history_returns.py` failed, with "the save has the history that was given up", "a plain power cut stops the session" and "host 3 never joins".

## Attacks
The tester's fourth way, with nine more recoveries, went with the merging of gaps ([R58](r58-old-log-after-many-recoveries.md)).
By reading, a base of the lost history is kept if the session has been recovered again before its host returns, since a base does not name its recoveries. That host then waits for another `resume --accept-loss` to be released.
With the lost history on three other hosts, one, two or all of them returned while the session served. It could be moved to them, and outlasted a power cut. After a close, one or all three returned and the session stayed closed.
A voter's host that returned with the lost history rejoined a running crew. In a power cut that was [R77](r77-given-up-log-on-a-voters-host.md).
