Fixed. **S12: after an upgrade, a start without the base disks still undid every earlier revocation.** It is what the fix of [S11](s11-revocation-on-a-bare-mount-point.md) left.

## How it showed
Found by a tester of that fix, who deleted the log directory's copy, which an earlier build does not write. The hosts were restarted, and then started on bare mount points. They were back at version 1.

## Cause
A host wrote the two copies only when it was given a version. One that was missing or older at its start stayed so until the next change.

## Fix
A host that finds them different when it starts writes what it has merged to both, unless the disk refuses to read one.

## Cost
Two small writes at such a start. If one fails, the host warns and runs on.

## Tests
`after_an_upgrade` in `audit/cases/configuration/revocation_on_a_bare_mount_point.py`, which fails without the fix.

## Attacks
A tester damaged the log directory's copy and started the hosts on bare mount points, and put back a copy from before a key's retirement in each directory in turn. The newest version returned with the real disks, and outlasted another start without the bases.
The set-up that moved in the case's file was checked, and is the same.
