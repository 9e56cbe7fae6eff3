Open. **R27: hosts that have served from bare mount points offer their old logs as whole once the disks are mounted again.** If that happens to a majority of a crew at one restart, and the writer is away, acknowledged inputs are lost although no disk is.

## How it showed
By a case that was aimed at [R3's fix](r3-bases-deleted-without-the-log.md). Each host in turn restarted without its log disk, and caught up. A note was acknowledged, the power was cut, and the disks were mounted.
A client that had been away confirmed the old logs, and the session carried on without the note.

## Cause
A host now starts on an empty log directory and joins its crews again. Its base directory keeps no trace of that, so the old log still passes for its partner.
To the protocol this is [R19](r19-unseen-rollback.md). But here the hosts could have known, and while such a host still exited it could not happen.

## Fix
None has been tried. Exiting again would keep a host with a new disk from catching up. Refusing the old log as a whole would lose the sessions that were waiting for it.

Left to try: before a host joins a crew on an unmarked log directory, it syncs a file in the base directory that names the session and its new identity. At a start, a session whose metadata has an earlier identity is incomplete.

## Cost
None.

## Tests
Expected to fail: `on_every_host` in `audit/cases/log_disks_mounted_again.py`, with "the session carried on without an acknowledged note". Its control, in which the disks stay unmounted, passes.

## Attacks
None yet.
