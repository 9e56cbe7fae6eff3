Fixed. **H2701: hosts take five times their limit on memory while headsets are away, since ledgers are not charged.** With a limit of 256 MiB and 24 sessions of 128 KiB, each host took about 1,350 MiB after 20 s. With the outside service down it took 700. It counted 3 MiB, and still accepted sessions. In a container the kernel should then kill a whole crew together, which was not tried.

- **Trigger.** Headsets out of reach, or an outage of the service.
- **Cause.** `MemoryBudget` and `Needs::state_bytes` hold only `app.memory_len()` (`host/src/copy/instance.rs`). One ledger may hold 208 MiB of outputs, effects, calls and jobs, and takes twice its weight, as the copy's machine and `Projection::released` each have one.
- **Fix.** Ledgers are charged in [one account](../one-account-of-memory.md). A source holds a session's inputs and timers once its ledger has its share of the room, and refuses clients as `overloaded` after a second. A follower that cannot afford a ledger drops its copy. A long stream is kept in blocks, and not in one buffer that doubles. Cached logs take at most a sixteenth of the limit, and one compiler runs for each 256 MiB.
- **Cost.** On a host that is short of memory, a headset that is away now stops its session for the others, until it returns or expires. Before, it was removed at 32 MiB. `Needs` and `Notice` have additions in version 7.
- **Tests.** The case, the stories in `memory.rs`, `ledgers_that_never_shrink_leave_room_for_others_and_fit_on_a_follower` and `twelve_compilers_all_run_and_no_more_than_two_at_once`.

Found by a model, on real processes at `58693543`. Compilers were outside the limit too. A host that joined crews of 12 apps once ran 12 together, with 419 MiB.

    audit/cases/run H2701
