Fixed. **O2766: `create --from` calls a suspended session running.**

Found by a model that tested `58693543` as a user.

- **How it showed.** It said "running that app at that site already" and exited with 0, while the session waited for an operator.
- **Cause.** The skip did not look at the state.
- **Fix.** With [O2732](o2732-repeated-list-fails-at-a-handover.md): a holder that is not running after 5 s is a failure, with its state and what it waits for.
- **Cost.** Such a session stops the rest of the list, unless `--keep-going` is given.

    audit/cases/run O2766
