Fixed. **S230: a host with an emptied disk counted at once towards a majority,** so a confirmed revocation could be dropped, and a confirmed layout replaced.

## How it showed
Found by reading, and then reproduced. Hosts 0 and 1 of three confirm a revocation. Host 0 stops, host 1 returns with an empty disk, and host 2 returns. `authority retire` exited with 0, without the revocation.

## Cause
Two majorities have a host in common, but that helps only if the host remembers.

## Fix
[Such a host catches up before it counts](../majorities-and-lost-disks.md), and stations give confirmed changes to hosts with old disks.

## Cost
Of three hosts, one dead for good and one emptied before it could catch up are two lost hosts, and need the steps for a lost majority. A revocation or an `apply` makes one more call to each station.

## Tests
`audit/cases/run S230`.
