Fixed. **R1241: `add-stations --disks-are-current` cannot confirm a session that is closing, so an operator must accept a loss although there is none.**

**Promise.** stations.md: an empty station disk is safe, and a session that is recovered before its record is refilled needs the operator's word, which accepts no loss (Q30, Q132). `status` says what a session waits for (Q105).

**Trigger.** A power cut, after which one station's disk is empty or damaged and every host's is current. Someone runs `session close`, which `restore` advises for such a session.

**Harm.** `--disks-are-current` waits 30 s, says "Took your word for 0 sessions" and exits with 1. The session is neither closed nor saved, and cannot be restored. `status` no longer names the cause.
Only `resume --accept-loss` or `--force` ends that, and neither would stop at a real loss (O1240).

**Cause.** `node/state.rs` reports `Closing { unconfirmed: true }` in place of `Unmarked`, and `commands/cluster/reopen.rs` sends `SeedMark` only for `Unmarked`.

**Runs.** 3 of 3, and in two random runs. The control leaves the close out, and passed 3 of 3.

Found by the tester of records.

## Fix
That of [O1240](o1240-close-hides-a-proven-loss.md): a close no longer hides what the recovery waits for.

## Cost
None beyond O1240's.

## Test
`audit/cases/run R1241`.
