Fixed. **R57: a save passed over the newest base that was left, if no log led to it and the source had changed since.** The base stayed on its disk, but no command could use it, and a forced close deleted it.
It takes three damaged disks, as [R42](r42-base-deleted-for-a-donor.md) does.

## How it showed
Found by a tester of the fix of R42.

R42's faults were repeated on real hosts with one `session move` among them. The save ended at entry 5, although a host had a base at entry 94, and the restored session lacked a note that the base had.

## Cause
A host listed such a base only if it was of the term in which its new log starts, since only then is it sure to have been committed. In a moving sky that is seldom so.

## Fix
It lists one of an earlier term too. Committed or not, that holds all that was committed at any earlier position. The save then says that nothing in it is known to be committed (`host/src/archive/salvage.rs`), and a restore takes its unanswered effects for doubtful.

## Cost
Restoring such a save needs `--accept-doubtful-effects` if it has an unanswered effect. So may an unconfirmed save that an earlier build made.

## Tests
`audit/cases/run R57`, which failed with "the save lacks the note".

## Attacks
Another tester varied the case: with further restarts of every host before the save, with a power cut between the two terms, and with a save from the base's host alone. Each save had the note.
A base that was never committed was not tried.
