Fixed. **O1103: after a power cut, a former owner with unanswered effects does not close without `--force`.** Nothing is lost.

Found by CI, where the last step of R72's case failed. `close` said that the session waited for the service to answer 5 effects.

A model that had not split that case in two compared it with the earlier one, and found the same steps, flags and limit.

## Cause
Since the fix of O901, stations note nothing more of a former owner unless the command tells them that its log agreed to the new owner.
The command hardly ever did. A log answers `Pending` at first, and the command's next search then found the new session as the owner already, and had forgotten whom it had asked.
So every former owner counted as one whose state had been taken. After a recovery, a source calls no effect until a station has noted its new generation.

## Fix
`take_ownership` remembers whom it asked, and tells that session's stations of the agreement.

A session whose state really was taken, or whose successor's command was cut short, still gets no note. Its source now calls the effects that were noted before the takeover, if its log descends from that mark.

## Cost
None beyond O901's. An effect that no station had noted by the takeover must never be sent, so a session that owes one needs `--force`. So does one whose log lacks the mark.

## Test
`audit/cases/run O1103`.
