Fixed. **H915: an unreadable base kept a host out of a crew, while its `/health` said `ok`.**

Found by a review of the code and the journal. A power cut left a learner with an uncommitted entry, and one sector of its base gave EIO. The session stayed at two copies with that host idle.

## Cause
A host saves what a recovery left out before it answers an invitation, and one failed read failed the whole save. A failed save also left its files, so every later attempt found the directory occupied.

## Fix
A block of the base that the disk refuses three times is saved as zeros, and an unreadable bundle is left out. A save that fails for another reason removes its files, and is tried again. `/health` still does not show that.

## Cost
A save with such a gap cannot be replayed, even if the disk would have read the block later. Its log is whole.

## Tests
`audit/cases/run H915`.
