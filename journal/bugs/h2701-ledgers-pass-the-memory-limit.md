Open. **H2701: hosts take five times their limit on memory while headsets are away, since ledgers are not charged.** With a limit of 256 MiB and 24 sessions of 128 KiB, each host took about 1,350 MiB after 20 s. With the outside service down it took 700. It counted 3 MiB, and still accepted sessions. In a container the kernel should then kill a whole crew together, which was not tried.

- **Trigger.** Headsets out of reach, or an outage of the service.
- **Cause.** `MemoryBudget` and `Needs::state_bytes` hold only `app.memory_len()` (`host/src/copy/instance.rs`). One ledger may hold 208 MiB of outputs, effects, calls and jobs, and takes twice its weight, as the copy's machine and `Projection::released` each have one.
- **Suggested fix.** Charge a copy for its ledger, add that to `state_bytes`, and hold a source's turns when its host has no room.

Found by a model, on real processes at `58693543`. Compilers are outside the limit too. A host that joined crews of 12 apps once ran 12 together, with 419 MiB.

    audit/cases/run H2701
