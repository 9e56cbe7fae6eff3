Fixed. **O37: a save passed over the one disk that had every input, and the forced close then deleted it.**

## How it showed

Found by a tester of the operator's tools.

Two hosts came back from backups, and the third without its disk. The service disputed the recovery, and the third disk was mounted again. The advised way out, which is to save, close by force and restore,
kept 10 of 110 acknowledged inputs.

## Cause

A save took the end of any source that had its lease, and otherwise the highest position. A recovery jumps to a high term, so its log always won, however little it held.

## Fix

Logs are compared without the entries of unconfirmed recoveries, which hold nothing that was acknowledged (`SessionStatus::served_end`). A source's end is taken only if it is confirmed, or no log goes further.
A save that is pieced together from damaged logs stays out of later terms than its end.

A recovery that was confirmed has served on, and no one log has both histories. That is [R19](r19-unseen-rollback.md). The save then has the session's own, and both it and a close name the host that holds the other.

## Cost

After a plain power cut, an unconfirmed save may end with entries that were never committed, as it already warned.

## Tests

Case `save_skips_the_newest_disk`. Without the fix: `host 2 held all 110 acknowledged inputs, and the save has 10`.

## Attacks

The first case was run again, and the bug did not show. A tester ran ten variants: the returning disk had no base, a damaged entry, a later term or a trimmed log; the others restarted or lost a disk; the client was away.
Each save had every input that could be read, or said that it was short.

By reading only: if the returning log is damaged and a backup ends in entries that were replaced, the save can follow those and stop early. It then says that it is short.
