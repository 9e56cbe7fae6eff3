Fixed. **O137: a restore said that the original had acknowledged nothing after the save,** although that had been resumed during the upload and had taken 51 inputs.

## How it showed
Found by a tester of the commands. A suspended session was saved. While the restore uploaded it, the original was resumed, served, and was suspended again. The restore then took the state over.

## Cause
The original's progress was read before the upload, and printed after it.

## Fix
It is read once the state has been taken over, when the original can no longer move. So is that of any other copy.

## Cost
One more call to each host that had answered.

## Tests
`resumed_during_the_upload` in `audit/cases/saves/restore_misses_a_resumption.py` is the finder's, and now demands the right count. It failed without the fix.

## Attacks
By reading, an original that cannot be read just then is reported as not known, and never as having nothing more.
A tester restored an older save of a closed original while a host outside its crew was dead. The count of missing inputs was right.
