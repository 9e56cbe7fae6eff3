Fixed. **R1203: a read error that passes ruins the last copy of acknowledged inputs.**

- **Promise.** What a recovery left out is saved before a host gives it up, and `replay` and `session restore` take the save (Q28).
- **Trigger.** Disks were put back from a backup. The real disk of one host returns, and reads of its base's first block give EIO for a few seconds, until the save is made. Nothing on it is damaged.
- **Harm.** The block is saved as zeros, and the host then gives up the intact base. `replay` says that the save is unusable. The backup is older than that base, and the log is trimmed.
- **Cause.** The fix of H915. `unless_unreadable` makes its three reads with no pause, so any passing error counts as lasting. The holed save counts as done, and is never made again. Keeping the original file, by a hard link or a rename into the save, would free the host and lose nothing.
- **Runs.** 2 of 2, and once in an earlier form. The control, with no error, replayed each time.

Found by the tester of keys and services. Test: `audit/cases/run passing_read_error_ruins_the_last_copy`

## Fix
H915's fix was undone, so the host keeps its base until it can read it. A failed save removes its files, which would block the next try. The cost is that H915 is open again.
