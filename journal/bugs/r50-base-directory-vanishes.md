Fixed. **R50: a running host whose whole base directory was deleted went on counting as a copy.** With two such hosts, inputs were acknowledged that only one disk could rebuild, and its loss ended the session. This is [R36](r36-files-deleted-under-a-host.md) by another route.

## How it showed
Found by the check of `da18376`, in an attack on the fix of R36.

Two of three hosts lost that directory. 25 s later `session show` listed a base on all three, `status` succeeded, and a note was acknowledged. After a power cut and the loss of the third disk,
the session stayed `recovering` and could not be saved. With the directory deleted on all three hosts, the power cut alone was enough, and `/health` had answered 200 on each.
Hosts that lose everything inside the directory instead fetch it again, and the note is kept.

## Cause
`report_missing` in `host/src/base_disk.rs` gave up if the listing failed, also when the directory did not exist. A host that then failed to write there called its disk unfit, but its member still claimed its base.

## Fix
A directory that is not found counts as an empty one, as it does for the log.

## Cost
With no other host to move to, two such hosts stop the session.

## Tests
`on_two_hosts` in `audit/cases/disks/base_directory_vanishes.py`, which failed with "the acknowledged note is gone".

## Attacks
On real hosts, the same loss came by two other routes: a disk that fails every call ([R52](r52-dead-base-disk-counts.md)), and a session that has only its bundle in that directory ([R53](r53-missing-bundle-counts.md)).
