Open. **O912: A repeated `session upgrade` reports success for a commit that no station has noted.**

**Promise.** Q25 (no answer to an operator until a station has noted its commit, so disks that were put back are caught), Q101.

**Trigger.** Both stations are down. `session upgrade` exits with 1 and says "run this again". The repeat exits with 0 ("runs ... already", `"upgraded": true`).
Hosts' disks then go back to before the upgrade. The stations keep their current disks.

**Harm.** The session reopens with no operator, on the old version. With stations up (control), the same rollback is caught.

**Cause.** `crates/admin/src/upgrade.rs:86` answers `Unchanged` from the source's status. `is_version_settled` (`crates/protocol/src/source/operator.rs:104`) does not ask whether the commit is noted,
and this path never reaches `may_report_commit` (`crates/protocol/src/node/operate.rs:32`).

**Runs.** 4 of 4. Control: 0 of 4.

**Fix to try.** Make `is_version_settled` require that a station has noted the entry of the last upgrade.

Found by the tester of the operator's tools.

## Test
`audit/cases/run repeated_upgrade_succeeds_unnoted`. Line numbers above are those of `193c9407`.
