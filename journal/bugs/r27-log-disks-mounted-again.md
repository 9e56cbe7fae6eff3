Fixed. **R27: hosts that had served from bare mount points offered their old logs as whole once the disks were mounted again.** If that happened to a majority of a crew at one restart, with the writer away, acknowledged inputs were lost although no disk was.

## How it showed
Found by a tester of an earlier fix.

By a case that was aimed at [R3's fix](r3-bases-deleted-without-the-log.md). Each host in turn restarted without its log disk, and caught up. A note was acknowledged, the power was cut, and the disks were mounted.
A client that had been away confirmed the old logs, and the session carried on without the note.

## Cause
Since `bd71064` a host started on an empty log directory and joined its crews again. Its base directory kept no trace of that, so the old log still passed for its partner.
To the protocol this is [R19](r19-unseen-rollback.md). But here the hosts could have known, and while such a host still exited it could not happen.

## Fix
That half of the change is undone, since an exit is better than a loss. A host whose log directory is new, beside a base directory that is in use, exits and says what to do. An operator who declares the disk lost
deletes the base directory's mark. The host then catches up under a new pair of marks, so the old log is refused if it turns up. An empty base directory, and two empty directories, still need no operator.

Starting without the operator would need more: before a host joins a crew on an unmarked log directory, it would sync a file in the base directory that names the session and its new identity. That has not been tried.

Two bare mount points look like two new disks. If both real disks return later, they are old disks like any other, which is [R19](r19-unseen-rollback.md).

## Cost
A host whose log disk alone has been replaced is down until an operator deletes one file.

## Tests
`on_every_host` in `audit/cases/disks/log_disks_mounted_again.py`, which failed with "the session carried on without an acknowledged note". It now deletes the mark when a host asks for that, and keeps its faults and its demand.
`a_log_that_an_operator_has_given_up_is_not_taken_back` demands the exit again, and `a_host_with_one_empty_directory_catches_up` deletes the mark if it is the log that is empty.

## Attacks
Eleven mixes of bare directories, deleted marks and kills were run on three real hosts.

- A kill between the writing of the two new marks left the base directory unmarked, and the old log passed again. The bases' mark is now written first. `killed_between_the_marks` failed
  with the same loss before that, and `a_host_that_was_killed_between_its_first_two_marks_starts` shows that such a kill at a first start needs no operator. A second reader traced each mix of missing marks through that order, and found no new way for an old log to pass.
- The note was also lost when both directories were bare and came back, when one directory for both did, and when an operator deleted the bases' mark to get the old log accepted. No disk that
  the hosts then have shows the later work, so these are [R19](r19-unseen-rollback.md), and open.
- With only the base directory bare it was kept. In the other mixes it was kept, or the session was not served.
