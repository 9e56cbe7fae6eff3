Fixed. **R69: a host deleted a log that it had set aside, with the only copy of an acknowledged input, because a recovery that lacked the input had a later term.**
The fix of [R54](r54-passing-read-error.md) left this.

## How it showed
Found by a tester of that fix.

A note was on two disks. One was put back to before it, and the other refused it at the start after a power cut. The session was recovered without the note, and disputed.
The host was restarted once its disk read again, as its warning advises, and then no file had the note. Without the refusal, the session served it.

Two more faults were found by reading, and were not shown on real hosts. A log that was only half taken back passed for whole, if the kept one was refused again at the next start.
And the entries of [former logs](r42-base-deleted-for-a-donor.md) were not taken back, but deleted.

## Cause
The two logs were compared by their last positions, which say nothing across a recovery.

## Fix
They are compared by their crews' recoveries too (`protocol/src/kept_records.rs`). A kept log with entries that a recovery left out is taken back unless that recovery has been confirmed, so a save finds them.
Otherwise it stays until an operator accepts the loss or closes the session. It never replaces a history that has served.
While entries are being copied, the metadata says how far the log must reach to be whole, and former logs are copied too.

## Cost
A kept log also stays if its last entries were never committed and a confirmed recovery left them out, since the host cannot tell that from a loss.
No command reads a log that stays. The disputed session does not heal by itself, and has to be saved and restored.

## Tests
`audit/cases/run R69`, which failed with "the save lacks the acknowledged note". The comparison has unit tests in `kept_records.rs`.
`the_entries_of_former_logs_are_taken_back_with_them` finds no entries unless those are copied.

## Attacks
Its author's are in R54's file. Someone else ran its case with logs that had been trimmed, with the kept log's base before the recovered end and beyond it. Each time the save was restored with the note.
In the first, the host had replaced that base with one of the recovered history, and the save took another host's. It also worked after two or three of the disputed crew's hosts had been drained, since they kept their bases. What happens once every host has replaced it was not tried.
