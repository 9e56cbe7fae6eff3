Fixed. **R2900: after a forced close that reached only two former members, a client is told `discarded` while the session serves on.** It gives up its waiting inputs for good.

- **Promise.** 7: a refusal is true. Clients hear only of a forced close that succeeded ([R1940](r1940-one-tombstone-ends-a-client.md)).
- **Trigger.** Two hosts are cut off one after the other, and the crew replaces each. `close --force` reaches only those two and no station, and exits with 1. They then reach each other, and a client reaches only them. No disk is harmed.
- **Cause.** `Node::on_close_shown` (`node/forced_closes.rs`) takes tombstones on most voters of its own tombstone's crew for proof. The first host's crew has long been replaced. The second host's tombstone names a later crew, and is counted all the same.
  [R1941](r1941-one-station-ends-a-client.md) noticed this by reading. `Station::believes_close` and `Node::on_tombstone` count in the same way. A station that restarted afterwards recorded that close, and the session stopped for good as `disputed` (seen once).
- **Fix.** A close is judged by the latest crew that any of the tombstones names, and needs a majority of that. A host with a tombstone also asks that crew's voters.
  `ShownCloses` counts identities and not hosts, since a host may have joined again after a close that failed. `Recovery::on_probe_reply` and the operator's `is_close_stored` had the same mistake.
  A station is sent no identities, so it counts only tombstones that name the same crew.
- **Cost.** A station that has lost its record does not learn of a forced close from two voters of which one missed the last change of crew. It still learns of it from another station.

Found by a model, from R1941's note. In the control only one host was left behind.

The unit tests are `a_forced_close_is_proven_only_by_most_voters_of_the_latest_crew`, `tombstones_of_hosts_that_were_left_behind_make_no_copy` and `tombstones_of_different_crews_do_not_end_a_session`. The changes to the recovery and the operator have none of their own.

    audit/cases/run R2900
