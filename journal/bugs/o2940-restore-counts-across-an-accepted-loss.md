Open. **O2940: after an accepted loss, `restore` says that the original acknowledged nothing after the save, although it acknowledged 25 inputs.** The restored session lacks them, and there is no warning.

- **Promise.** [saving.md](../../docs/saving.md#restoring): the command says how many inputs and effects the original committed after the save.
- **Trigger.** A session is saved. Its hosts go back to backups from before that, an operator accepts the loss, and it takes new inputs. It is closed, and the save is restored to get back what was lost.
- **Cause.** `Missing::between` in `crates/cli/src/commands/session/shortfall.rs` subtracts the save's totals from the original's, although they are of different histories. The inputs that were lost hide as many new ones.
  This is [O111](o111-uncommitted-inputs-hide-a-loss.md) again, for a confirmed save. By reading, effects are miscounted in the same way.
- **Suggested fix.** Put the term of the last accepted loss in `Progress`, and so in tombstones. If that is later than the save's end, say that what is missing cannot be known.

Found by a model, by reading the code, and shown on real processes.

    audit/cases/run O2940
