Open. **R2900: after a forced close that reached only two former members, a client is told `discarded` while the session serves on.** It gives up its waiting inputs for good.

- **Promise.** 7: a refusal is true. Clients hear only of a forced close that succeeded ([R1940](r1940-one-tombstone-ends-a-client.md)).
- **Trigger.** Two hosts are cut off one after the other, and the crew replaces each. `close --force` reaches only those two and no station, and exits with 1. They then reach each other, and a client reaches only them. No disk is harmed.
- **Cause.** `Node::on_close_shown` (`node/forced_closes.rs`) takes tombstones on most voters of its own tombstone's crew for proof. The first host's crew has long been replaced. The second host's tombstone names a later crew, and is counted all the same.
  [R1941](r1941-one-station-ends-a-client.md) noticed this by reading. `Station::believes_close` and `Node::on_tombstone` count in the same way. A station that restarted afterwards recorded that close, and the session stopped for good as `disputed` (seen once).
- **Fix.** Count only tombstones of the same crew, and let a later crew in any of them replace the host's own. Two voters cannot both be left behind in one crew, unless their disks were put back.

Found by a model, from R1941's note. In the control only one host was left behind.

    audit/cases/run R2900
