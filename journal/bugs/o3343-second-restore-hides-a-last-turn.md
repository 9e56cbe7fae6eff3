Fixed. **O3343: at a second restore, `had_last_turn` is false for an app that has had its last turn and will get no other.** The command says nothing of it, and the close then files no final report.

- **Promise.** [services.md](../../docs/services.md#the-last-turn): an app that is restored from after its last turn has no second one, and "`restore` says so".
- **Trigger.** An app has its last turn, and is saved and restored. That session is saved and restored in turn. It takes no fault.
- **Cause.** `BaseMetadata::into_restored` records a past last turn only by dropping `closing_time`. `has_had_last_turn` reads `finishing`, which the restored session lacks. So it looks like an app that has no `statite_closing`.
- **A fix brought it in,** that of [O2922](o2922-restore-gives-a-second-last-turn.md). `58693543` gives the app a last turn at each close.
- **Fix.** `SavedState::had_last_turn` is also true for a restored session whose replayed app asks for a last turn while its ledger owes none. That needs no new format, and costs nothing.
- **By reading,** such a session's close also gives the app its answers for only 5 s, and not for its `closing_time`, since `source/finishing.rs` reads the same field.

Found by a model. The control restores once.

    audit/cases/run O3343
