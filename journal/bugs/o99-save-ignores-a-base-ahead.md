Fixed. **O99: a save passed over a base that was ahead of every log,** and the forced close that followed deleted it. It takes old or lost logs on the whole crew.

## How it showed
Found by a tester of the commands, who put the logs' directories back to a backup and left the bases'. With early logs the save had 10 of 2,010 notes, and no command named the bases. With later ones nothing could be saved at all.

## Cause
[R42](r42-base-deleted-for-a-donor.md) and [R57](r57-lone-base-of-an-earlier-term.md) had hosts list a base from before their log's start, but not one from beyond its end.

## Fix
Hosts list that too. If no source confirms a save's end, and such a base is ahead of all that any log has served, the save is that base. Nothing in it counts as known to be committed.
`close` names the base before it deletes it, and so does a save that lacks it.

Once a loss has been accepted, a base from a later recovery than any log may be the session's own, or of the history that was given up. Taking it lost inputs in the second case ([O112](o112-save-takes-an-abandoned-history.md)), and only naming it lost them in the first.
So the save now has both: the logs as before, and each such base as a save of its own, within the same directory (`session/doubtful_bases.rs`). `save` and `restore` name it, and `save` exits with 1 if it cannot be copied.
`close --force` refuses to delete one that has not been saved from that machine, unless `--discard-unsaved` is given.

Reading the crew in the base was considered. A base has none, and its ledger has only the term of the last confirmed recovery, which is above the accepted one in both cases. Adding the crew would need a new version of the format, and would not help with the bases that exist.

## Cost
Restoring such a save needs `--accept-doubtful-effects` if it has an unanswered effect. After an accepted loss the operator has to choose between the saves, for example by restoring one, closing it and restoring the other. Each kept base leaves an empty file beside the cluster file until the close.

## Tests
`audit/cases/saves/save_ignores_a_lone_base.py` is the finder's, and now also demands that the save has more than the old logs. All but its control failed without the fix.
`own_base_after_a_power_cut` in `audit/cases/saves/save_after_accepted_losses.py` was expected to fail. It demanded the notes from the save's own directory, which `bases_of_a_history_that_was_given_up` forbids for disks that look the same.
It now demands that a forced close before the save is refused, and that the save which the command names has the notes. It failed without the fix, where the close went ahead.

## Attacks
A tester put back the bases of a history that an operator had given up, and the save took one in place of the log that had served since. That is mended with [O112](o112-save-takes-an-abandoned-history.md).
With the first fix of O112, this bug was back once any loss had been accepted: after one handover and logs put back, a tester's save had 11 of 1,010 notes, and named the base. The changed cases demand more than the finder's.
That case is `own_base_after_a_handover`, which failed before a close term was taken to continue the logs.
After an accepted loss, a tester twice restarted the source and asked for a move, and then put back every log. The save was still the later base.
The cases of O112 pass unchanged with the last fix: their restores still have the history that served last.
A tester tried a plain close, one with `--save` and a forced one before any save, and the forced one again after a power cut. None closed it. The save's own directory then restored 11 notes and named the base, which replayed, and restored 1,012.
The same tester checked the changed cases. `own_base_after_a_handover` demands what it did. `own_base_after_a_power_cut` takes the notes from the directory that the save names, so it now also demands that a restore of the save itself names that.
