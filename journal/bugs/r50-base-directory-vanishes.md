Open. **R50: a running host whose whole base directory is deleted goes on counting as a copy.** With two such hosts, inputs are acknowledged that only one disk can rebuild, and its loss ends the session. This is [R36](r36-files-deleted-under-a-host.md) by another route.

## How it showed
Found by the check of `da18376`, in an attack on the fix of R36.

Two of three hosts lost that directory. 25 s later `session show` listed a base on all three, `status` succeeded, and a note was acknowledged. After a power cut and the loss of the third disk,
the session stayed `recovering` and could not be saved. With the directory deleted on all three hosts, the power cut alone was enough, and `/health` had answered 200 on each.
Hosts that lose everything inside the directory instead fetch it again, and the note is kept.

## Cause
`report_missing` in `host/src/base_disk.rs` gives up if the listing fails, also when the directory does not exist. A host that then fails to write there calls its disk unfit, but its member still claims its base.

## Fix
None has been tried. A directory that is not found could count as an empty one, as it does for the log.

## Cost
None yet.

## Tests
Expected to fail: `on_two_hosts` in `audit/cases/base_directory_vanishes.py`. Its control passes.

## Attacks
None, since there is no fix.
