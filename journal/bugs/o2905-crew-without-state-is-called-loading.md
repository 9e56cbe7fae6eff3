Open. **O2905: a crew that has lost its last base without losing its majority is called `loading` for good, and its clients are told `unreachable`.** Nobody is told that the state is gone.

- **Promise.** [The fault model](../../docs/promises.md#the-fault-model): with two disks gone, or all three emptied, clients are told `suspended`. Promise 7: a refusal says why.
- **Trigger.** The followers' disks are emptied one after the other, and each votes again before its base has come. The source's disk is then lost. [R2903](r2903-unread-base-counts-as-a-second-disk.md) ends in the same state.
- **Cause.** `Source::watch_for_loss` (`source/loss.rs`) finds a crew stateless only while it is not confirmed, which is after a recovery. This crew has only held an election.
- **Fix.** Apply that rule to a confirmed crew too, once every member reports `has_no_state` and a census has found no former member with a base. A crew that was never recovered takes no census, so that must be added. Without one, a former member that is down with a sound base would be overlooked, and an operator might close the session.

Found by a model, in tracing R2903. The control empties the three at once, and the session is then `missing`.

    audit/cases/run O2905
