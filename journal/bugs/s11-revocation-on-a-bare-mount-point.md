Fixed. **S11: a confirmed revocation was undone if every host had run without its base disk.** So was a key's retirement, or any other change.

## How it showed
Found by a tester of the clients, whose client was served 1.7 s after its key was retired. Every host had been started on a bare mount point during the change, and then on its real disks.

## Cause
The configuration was stored only in the base directory. A host runs without that disk, though never without its log.

## Fix
It is stored in both directories, and a host merges the two when it starts. A host confirms a change only once both have it.

## Cost
A second small file, in the log directory. A host whose log disk is full puts a change in force and does not confirm it. An earlier build ignores the new file.

## Tests
`on_every_host` in `audit/cases/configuration/revocation_on_a_bare_mount_point.py` fails without the fix. Two tests that delete or damage the file now do so to both.

## Attacks
A key that a tester retired on bare mount points stayed retired on the real disks (`of_a_key`). The older copy was not brought up to date, which is [S12](s12-one-copy-of-the-configuration.md).
The two tests that were changed were checked, and are as strict as they were.
