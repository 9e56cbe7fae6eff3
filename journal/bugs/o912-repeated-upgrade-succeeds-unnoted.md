Fixed. **O912: A repeated `session upgrade` reports success for a commit that no station has noted.**

**Promise.** Q25 (no answer to an operator until a station has noted its commit, so disks that were put back are caught), Q101.

**Trigger.** Both stations are down. `session upgrade` exits with 1 and says "run this again". The repeat exits with 0 ("runs ... already", `"upgraded": true`).
Hosts' disks then go back to before the upgrade. The stations keep their current disks.

**Harm.** The session reopens with no operator, on the old version. With stations up (control), the same rollback is caught.

**Cause.** `crates/admin/src/upgrade.rs:86` answers `Unchanged` from the source's status. `is_version_settled` (`crates/protocol/src/source/operator.rs:104`) does not ask whether the commit is noted,
and this path never reaches `may_report_commit` (`crates/protocol/src/node/operate.rs:32`).

**Runs.** 4 of 4. Control: 0 of 4.

Found by the tester of the operator's tools.

## Fix
Before the command says that the version runs already, it asks the source with `AwaitUpgrades`. That is answered by the same rule as the upgrade itself, once a station has noted the commit.

## Cost
One more request, and a round trip to a station.

## Test
`audit/cases/run repeated_upgrade_succeeds_unnoted`. Line numbers above are those of `193c9407`.
