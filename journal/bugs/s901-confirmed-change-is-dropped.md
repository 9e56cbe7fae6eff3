Open. **S901: A confirmed revocation or site is dropped.**

## A confirmed revocation or site is dropped

**Promise:** Q108, Q110, Q115.

**Faults needed:** host 2 and both stations are down during the change, which exits with 0 and does not mention the stations. The stations return. Host 0 is down; host 1 returns with an old disk, or hosts 1 and 2 with empty ones. A second operator runs `retire --force --other-changes keep`, or `revoke` and `apply`.

**Harm:** the second command also exits with 0. With every host back, the revocation or the site is gone. The documents excuse only an old disk, and say that an emptied host does not count.

**Cause** (by reading, unless it says otherwise): `crates/host/src/configuration/catch_up.rs:26,42-49` reads `counts` from the disk; `:91-93` takes two emptied neighbours for a first start; `crates/cli/src/commands/cluster/change.rs:364-367` ignores silent stations.

**Runs at 193c9407:** four forms 5 of 5 each. The control passed 5 of 5.

**Fix to try:** catch up at every start, make a first start explicit, and exit with 1 unless a station has the change.

Found by a review of the code and the journal, and then reproduced.

## Stations that have a confirmed change do not hand it on

**Promise.** Q110, Q108. changing-a-cluster.md: an old disk "can cost a confirmed change only if every other host and every station that has the change is silent".
Unlike in `confirmed_change_is_dropped`, both stations have stored the change, and are up.

**Trigger.** Host 2 and the stations are down for an `apply` that exits with 0. The stations return and store it. Later host 0 is down, host 1 has an old disk, and host 2 returns.

**Harm.** After 10 s both hosts still have the old version. A rival `apply` also exits with 0, under the same number. With every host back, one of the two confirmed sites is gone (the first in 1 run, the second in 3).
A form with a revoked client was tried once, and that client was not served.

**Cause.** A station announces only the stamp that it had at its start or at an operator's call (`crates/station/src/dish.rs:102,178`; `crates/terminal/src/uplink.rs:104-114`).

**Runs.** 4 of 4. The control, which restarts the stations once more, passed 3 of 3: the hosts catch up, and the rival is refused.

**Fix to try.** Spread whatever is stored, as a restart already does. Or at least what is learnt from the first hosts after a start or a silence.

Found by a tester who followed up others' leads.

## Test
`audit/cases/run confirmed_change_is_dropped station_keeps_a_change_to_itself`. Line numbers above are those of `193c9407`.
