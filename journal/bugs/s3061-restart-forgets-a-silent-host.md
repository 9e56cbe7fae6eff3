Partly fixed. **S3061: a confirmed change of the configuration is dropped although a silent host still has it, if the stations are put back and the other hosts are emptied, or restart after its revocation.** It is what is left of [S901](s901-confirmed-change-is-dropped.md).

- **Promise.** When `apply` exits with 0, "no change that was made without knowing of it can replace it" ([changing a cluster](../../docs/changing-a-cluster.md)).
- **Trigger.** Hosts 0 and 1 and the stations confirm a new site. Host 0 falls silent, and both stations return from backups. Then one of these happens, and a second operator adds another site, with no flag.
  - Hosts 1 and 2 start on empty disks. [The fault model](../../docs/promises.md#outside-it) excludes this form.
  - Host 1 returns from a backup, host 0 is revoked, and hosts 1 and 2 restart again. The fault model does not name this form. Without that last restart, the rival is refused.
- **Harm.** The rival exits with 0, and the first site is gone. In the first form it stays gone when host 0 returns.
- **Cause.** A host that starts on an empty disk, and meets nobody who knew an earlier one, takes that for its first start and has no doubt. And a host waits for a revoked one only if it was revoked after that host's own start, which is kept in memory alone. See [the decision](../restarts-and-old-disks.md#what-is-left).
- **No fix brought it in.** `58693543` has the first form, and in the second accepts the rival even before the revocation.
- **Fix of the second form.** A host in doubt stores which hosts had been revoked when its doubt began, and keeps that across restarts until the doubt ends. It costs one write of `disk-ids` at each start.
- **The first form is open.** Hosts 1 and 2 see exactly what they would at a first start, and so do the stations, whose backups know no host's disk. Beginning every first start in doubt would keep a new cluster from changing until all of its hosts had run.
- **An attempt, not yet taken in.** Each host names its disk to the stations, which store the first in a file. A host on an empty disk that hears of an earlier one is in doubt, as after a restart. It still counts, or two emptied hosts beside a dead one could never change anything.
  With a backup from a second after the first signed change, the rival was refused and the site was kept. The case still fails: its backup comes 0.1 s after that change, hosts name no disk before it, and a station stores within 250 ms.
  So the attempt only narrows the window. To close it, hosts must keep their disks' ids before anything is signed, or a station must store them before it confirms a change. By reading, it also does nothing for an emptied host that is out of every station's reach.

Found by a model, from the list in that decision.

    audit/cases/run S3061
