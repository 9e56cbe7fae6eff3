Open, and fixed in part. **O99: a save passed over a base that was ahead of every log,** and the forced close that followed deleted it. It takes old or lost logs on the whole crew.

## How it showed
Found by a tester of the commands, who put the logs' directories back to a backup and left the bases'. With early logs the save had 10 of 2,010 notes, and no command named the bases. With later ones nothing could be saved at all.

## Cause
[R42](r42-base-deleted-for-a-donor.md) and [R57](r57-lone-base-of-an-earlier-term.md) had hosts list a base from before their log's start, but not one from beyond its end.

## Fix
Hosts list that too. If no source confirms a save's end, and such a base is ahead of all that any log has served, the save is that base. Nothing in it counts as known to be committed.
`close` names the base before it deletes it, and so does a save that lacks it.

**Still open:** once a loss has been accepted, a base from a later recovery than any log is named and not saved. Its term does not say whether it is the session's own, or of the history that was given up, and taking it lost inputs in the second case ([O112](o112-save-takes-an-abandoned-history.md)). Left to try: reading the crew in the base.

## Cost
Restoring such a save needs `--accept-doubtful-effects` if it has an unanswered effect.

## Tests
`audit/cases/save_ignores_a_lone_base.py` is the finder's, and now also demands that the save has more than the old logs. All but its control failed without the fix.
Expected to fail: `own_base_after_a_power_cut` in `audit/cases/save_after_accepted_losses.py`.

## Attacks
A tester put back the bases of a history that an operator had given up, and the save took one in place of the log that had served since. That is mended with [O112](o112-save-takes-an-abandoned-history.md).
With the first fix of O112, this bug was back once any loss had been accepted: after one handover and logs put back, a tester's save had 11 of 1,010 notes, and named the base. The changed cases demand more than the finder's.
That case is `own_base_after_a_handover`, which failed before a close term was taken to continue the logs.
After an accepted loss, a tester twice restarted the source and asked for a move, and then put back every log. The save was still the later base.
