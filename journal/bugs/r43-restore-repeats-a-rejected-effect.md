Fixed. **R43: a restored session called an effect that was rejected after the save, so the service could apply it after later ones.**

## How it showed

Found by a tester of the fix of [R28](r28-unlogged-rejection-disputes-recovery.md). It is older than that fix.

A session with five unanswered effects was closed with `--save`. During the close a gateway answered effect 2 with 500, and the other four got through. After the restore the service had applied 1, 3, 4, 5, 2.
The same happens if a suspended session is saved before the rejection, and then restored. No effect is applied twice, and a service that repeats its own rejections by their keys is not affected.

The first fix asked only the original, once, and left three forms:

1. Another session that was restored from the same state got the rejection.
2. The original had no confirmed log or tombstone within reach, as after a forced close without a source, and the restore went on.
3. A suspended original and its copy both called the service. One got the rejection and went on, and the other then called that effect.

`restore` also counted rejected effects among those that it "sends again".

## Cause

Several sessions can await the answer to one effect, and a rejection is noted only in the log of the one that got it.

## Fix

One session calls at a time, and it first logs the rejections that the others have had (`admin/src/rejections.rs`).

- Each ledger keeps its last 256 rejections, which is as many effects as can be unanswered, and 4 KiB of their bodies (`ledger/past_rejections.rs`). Its tombstone keeps them too, and a restored session's says which session made each effect.
  If a body was not kept, the app is given 502 with the status in its text, as for an answer that is too long.
- A session that has given up its state calls nothing while it stays open (`Ledger::may_call`).
- `restore` and `resume` collect the rejections from every session with that state after the last owner has stopped, and log them in the next before it starts. A restore that was cut short and is finished by `resume` gets them too.
- `close` does the same for a session that has given up its state, and first waits until the owner has had the answers to the effects that they share. The closing session then delivers all that it owes, as [O6](o6-restore-shuts-original-out.md) requires.
- If a session that may have called those effects has no confirmed log or tombstone within reach, or has forgotten a rejection, all three commands refuse unless `--accept-doubtful-effects` is given.

Putting the rejections into the copy's first base, as the first fix did, comes too early: the original is still calling then. Refusing to restore while the original has effects to call
would need the flag whenever a session is suspended while its service is down. Another save at the end of a close does nothing for an earlier save.

At first two operators could still race: a close and a restore could each look before the other had acted. So a close first announces itself to its source, then looks, and is refused if that takes over 10 s.
A restore or a resumption records the next owner, then looks, and waits for any close that is announced. It also waits while a former owner that awaits the same effects has no source with a lease.

## Cost

- A field in the ledger and one in a tombstone's progress, of up to about 11 KiB, and of two bytes if nothing was rejected. An app can be given 502 in place of a long rejection.
- A suspended original's effects wait from the restore until it is resumed or closed.
- A save with unanswered effects needs the flag after a forced close without a source, while an earlier owner is disputed or out of reach, or after more than 256 further rejections. `resume` and `close` have that flag too.
- Four requests, and a variant in a stored rejection. The stored formats keep their version, since all earlier data is read as before. An earlier build cannot decode the tombstone of a restored session that had a rejection, and so does not start on it.

## Tests

In the case `unlogged_rejection_disputes_recovery`, each of these found effect 2 applied after 5 without its fix:

| Form | Test |
|---|---|
| The first | `rejected_after_the_save`, `rejected_after_an_earlier_save`. `rejected_before_the_save` is their control |
| 1 | `rejected_in_another_restored_session` |
| 2 | `rejected_before_a_forced_close_without_a_source` |
| 3 | `rejected_beside_a_suspended_original_that_is_then_closed`, and `then_resumed` |

`rejected_effects_are_not_counted_as_sent_again` read "It sends 5" without the fix. `a_close_that_stalls_is_waited_for_by_a_restore_and_cannot_begin_after_it` printed "both may call the service" when the restore ignored announcements.
The limits, and the earlier form of a stored rejection, have unit tests in `past_rejections.rs`.

## Attacks

The three forms were found by the author of the first fix. A tester of the second found [R72](r72-copys-rejection-disputes-its-original.md).

That tester also tried these. A restore beside a closing original was refused, even with `--accept-doubtful-effects`, and also if that original had given up its state.
The order held when the build before this fix had made the save and had the rejection, and this one restored it.
If hosts restart just after the original's close, such a restore is refused until the closed session has been deleted, which took 12 s.
