Fixed. **T1582: one running host with an expired or revoked credential makes every confirmed change exit with 1.**

- **Promise.** Status 0 means confirmed by a majority. Status 1 means that it may yet be replaced, and is mended by a repeat when a majority answers (changing-a-cluster.md).
- **Trigger.** The credential of one host of five expires or is revoked, and the host runs on.
- **Harm.** `apply`, `revoke` and `add-stations` exit with 1 however often they are repeated, although four hosts have the change. They exit with 0 if that host is dead. A host that still runs `193c9407` does the same.
- **Cause.** `Outcome::new` in `change.rs` counts every error as a problem, but for silence and disks (T1184).
- **Runs.** Case `one_bad_credential_fails_every_change` failed in 3 of 3 runs, and its control passed in all.

Found by the tester of the operator's tools.

## Fix
A host whose own credential is bad, or that speaks another protocol, is named and treated as a silent one. A host that refuses the operator's credential is still a problem.

## Cost
None.

## Test
`audit/cases/run T1582`, which failed without the fix.
