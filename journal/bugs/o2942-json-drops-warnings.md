Fixed. **O2942: `--json` drops warnings that its report lacks.** `restore --json` does not say that the save holds a second save with later acknowledged inputs, and restores the older state.

- **Promise.** [operating.md](../../docs/operating.md#commands): with `--json`, "warnings still go to standard error, as text".
- **Trigger.** `restore --json` of a save that has a `base-TERM-INDEX` within it. Or `cluster revoke --json` while a key is being replaced and the hosts have somebody else's change.
- **Cause.** `OperatorArgs::say` in `crates/cli/src/operator_args.rs` prints nothing with `--json`. [O1713](o1713-json-hides-a-short-replay.md) mended one of its callers.
  By reading, these are lost too: the warnings of `close` about entries that a recovery left out and about rival histories, and that of `apply` that another operator's version has replaced the file's.
- **Fix.** Those warnings go through `warn`, which writes to standard error with `--json`.
- **Tried first.** Having `say` itself do so failed 19 tests. They rightly demand silence where the result has the same information, as for a forced close.

Found by a model, by reading the code, and shown on real processes.

    audit/cases/run O2942
