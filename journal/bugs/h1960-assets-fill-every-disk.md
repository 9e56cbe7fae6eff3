Fixed. **H1960: large assets were written to a disk until it was full, on every host at once.** No release had this bug.

Found by a review of the code, and then reproduced.

**Harm.** `statite deploy` sends up to 2 GiB to every host. One whose disk that fills drains, and keeps the parts for a day, so a cluster of like hosts had nowhere left for any session.
A session did the same one host at a time, since each newcomer fetches the assets and admission does not know their size.

**Cause.** Only a hint asked whether the disk had room. Bundles had never needed to, at 64 MiB.

**Fix.** One function lists the parts that are to be stored, for an operator's upload, a copy and a repair. It refuses them all if they would bring the disk within twice its warning's threshold.
Compiled code, which only saves time, is not kept there either.

| Option | |
|---|---|
| Stop at the part that reaches the threshold | The useless parts before it would hold all the room for a day |
| Refuse any amount | A disk that is short of room could not replace one rotten part, and its session may need it for a recovery |
| **Refuse more than a bundle may take** | Chosen. Whatever an earlier release would have stored is still stored |

**Left alone.** No room is booked, so two apps that arrive together can each be found to fit. Assets do not count against `base_disk_mib`, as bundles do not.

`audit/cases/run H1960`, and `code_is_not_kept_on_a_disk_that_cannot_spare_it`.
