Fixed. **R52: a running host whose base disk had died went on counting as a copy.** With two such hosts, inputs were acknowledged that only one disk could rebuild, and its loss ended the session. This is [R50](r50-base-directory-vanishes.md) by another route.

## How it showed
Found by a tester of the fix of R50.

On two of three hosts, every call to list the base directory or open a file in it failed with EIO, as it does once a file system has shut itself down. 25 s later `session show` listed a base on all three, and a note was acknowledged.
After a power cut and the loss of the third disk, the session stayed `recovering` and could not be saved.

## Cause
`report_missing` in `host/src/base_disk.rs` gave up on any failed listing but that of a directory which is not found. The check of each base called none damaged that it could not open, in case it had just been deleted.

## Fix
A listing that fails twice running shows no base. A base that cannot be opened is damaged, unless it is not found. Nothing is deleted for that: the member stops counting the base, and saves another when the disk works again.

## Cost
A disk that fails for a moment, or a host that is out of file descriptors, costs a new base for each session. With no other host to move to, two such hosts stop the session meanwhile.

## Tests
`with_the_bases` in `audit/cases/disks/base_disk_dies.py`, which failed with "the acknowledged note is gone". Nothing is now acknowledged until the disks work again.

## Attacks
Both followers' base disks failed for 15 s, and the source was killed meanwhile. The session served again once they worked, with its acknowledged note.
