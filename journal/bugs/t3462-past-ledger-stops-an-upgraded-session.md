Open. **T3462: a session that once had many unconfirmed outputs under `58693543` loads on no host after the upgrade, although they have all been confirmed.** It needed half a MiB, and was alone on hosts of 64. It stayed `loading`, and could not be closed without `--force`. Nothing is lost, and it is served again once one host has a higher limit, as the hosts' logs advise.

- **Promise.** 11, and [upgrading.md](../../docs/upgrading.md): sessions are served throughout. The check between its steps passes, since all three members have a base, and `status` exits with 0 until the last host is restarted. The changelog says to watch `held_for_memory`, but no source gets as far as a hold.
- **Trigger.** No fault, and equal limits. Under the last release a headset is away while the app sends 27 MB, and returns. The hosts are upgraded before the session's next base.
  By reading it takes a limit of under about three times the outputs, so small hosts, and lowering a limit does the same with no upgrade.
- **Cause.** As in [T3460](t3460-past-ledger-keeps-followers-cold.md), a replay fails at the ledger's peak in `Instance::charge_ledger` (`host/src/copy/instance.rs`). Only a copy can get past that peak and cut a later base, and no host can build one.
- **Brought in** by the fix of [H2701](h2701-ledgers-pass-the-memory-limit.md). The last release does not charge ledgers.
- **Suggested fix.** While a session has a copy on no host, let one replay at a time pass the limit for its ledger, and judge it at the log's end. Until then the changelog should say to raise the limit if a host logs that it "cannot spare" memory for unconfirmed outputs, before the next host is upgraded.

Found by a model, on real processes.

    audit/cases/run T3462

That case is in `cb1aa2f9`, and has yet to pass through a full run of CI and be merged.
