Fixed. **R74: the build before started on data with records that it did not know,** and reported `Diverged` again and again in place of refusing it. Nothing was lost.

## How it showed
Found by two testers of earlier fixes, who ran `0a8102b` on directories that a later build had written.

## Cause
The fixes of R26, R43 and others added kinds of record, and left the formats' versions as they were so that earlier data would still be read. A build read only its own version.

## Fix
The log, bases and saves are version 3, and version 2 is read as well. A segment of version 2 takes no more records.

## Cost
A host cannot go back to the build before once it has written to its log. Its first write after the upgrade begins a new segment.

## Tests
`audit/cases/upgrades/data_of_version_2.py` has three hosts' directories and a save from `0a8102b`. Both of its cases read every note, and without the fix both failed on the version of what was written next.
By hand, `0a8102b` refused a later log and a later save, and named their version.

## Attacks
Hosts of the build before were killed under load and started with this one, and then killed three more times within 4 s. Every input was answered, earlier notes were read back, and no copy diverged.
