Open. **T3460: followers that once could not afford a session's unconfirmed outputs get no copy again after those have been confirmed, so one lost host stops the session.** It needed half a MiB by then, and `status` exited with 0. Once its source was killed it stayed `loading`, on two hosts that held nothing else. Nothing is lost.

- **Promise.** 11, that a session whose data survives reopens when the cause has gone. And [resources.md](../../docs/resources.md#memory): a host charges a session for its unconfirmed outputs, of which there are none.
- **Trigger.** The source's host has a higher limit than its followers, here 256 MiB and 32, and no other host can replace them. A headset is away while the app sends 19 MB, and returns. Then the source is lost.
- **Cause.** A follower drops its copy at the peak, and every second builds it again from the same base. That replay comes to the same peak, where `Instance::charge_ledger` in `host/src/copy/instance.rs` fails it, although later entries confirm everything.
  A member without a copy fetches a newer base only if its log `is_outgrown` (`wants_new_base` in `protocol/src/member/mod.rs`). Outputs are not in the log, so that takes 16 MiB of further inputs.
- **With equal limits** a host that has filled up since the peak can fail the same replay after a restart. With 64 MiB, a peak of 9 MB and 12 later sessions of 4 MiB, a power cut then cost 5.9 s, until other sessions' followers gave up their copies. That was one run, and it depends on the order of loading.
- **Brought in** by the fix of [H2701](h2701-ledgers-pass-the-memory-limit.md). On `58693543` the case passes.
- **Suggested fix.** A member that was refused for its ledger should fetch a fresh cut once the source's ledger would fit. That does not help once the source is gone, for which see [T3462](t3462-past-ledger-stops-an-upgraded-session.md). `status` should warn of a session whose followers have no copy.

Found by a model, on real processes.

    audit/cases/run T3460

That case is in `cb1aa2f9`, and has yet to pass through a full run of CI and be merged.
