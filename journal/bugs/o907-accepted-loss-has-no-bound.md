Fixed. **O907: `--accept-loss` deletes the work of a crew that is still serving.**

**Promise:** Q10, Q100, Q8. The operator does accept "all that it did since", so this is a missing guard and not a silent loss.

**Faults needed:** a former crew returns from backups. It and the operator are parted from the real crew; both crews reach the stations. The operator runs `resume`, and 3 s later `resume --accept-loss`.

**Harm:** 194 of 195 acknowledged notes are gone, 93 of them acknowledged after the operator's look. No host keeps a save or a replica. The working headset is told `lost`. Neither command says that the session is being served now, though without the partition that blocks the resumption.

**Cause** (by reading, unless it says otherwise): `crates/protocol/src/wire/operator.rs:119` is a boolean; `crates/protocol/src/station/record.rs:45` then ignores the mark; `crates/protocol/src/lineage.rs:184` and `crates/protocol/src/node/left_out.rs:47-52` keep nothing.

**Runs at 193c9407:** 4 of 5; the miss was on overloaded cores. The control passed 5 of 5.

Found by a review of the code and the journal, and then reproduced.

## Fix
`resume` watches the stations' marks for 1.2 s when the recovered log is known to be behind, and refuses if another crew's rise in that time and again in the next 1.2 s. A first attempt counted any rise, and took a disputed crew's own notes for another's (`unseen_rollback`). A host saves a log that is given up in `left-out` before it deletes or replaces it, so what is acknowledged after the operator's look is kept.

`resume` also remembers, on the operator's machine, the mark at which it showed a loss. If the mark has changed by the time that the loss is accepted, it says so and refuses once. That covers a crew which is idle during the watch.

The source remembers that mark too, so the same holds if the loss was shown on another machine.

The request carries the highest mark that the command saw. The source asks for grants only up to that, so each station itself refuses if it has noted more, and the acceptance then lapses. A base that no log leads to is saved like a log.

If both the machine and the source have changed since a loss was shown, `resume --accept-loss` counts as a first look. It covers what it then shows, as it does when given with no earlier look.

## Cost
Such a `resume` takes 1.2 s longer. Each host of a crew that is given up keeps a save until an operator deletes it, and one with a full disk is not released until it has room.
If one station grants and the other refuses, neither crew may serve until the operator accepts again.

## Test
`audit/cases/run accepted_loss_has_no_bound`. Line numbers above are those of `193c9407`.
Also `a_crew_whose_work_is_given_up_saves_it`, `an_accepted_loss_ends_at_the_mark_that_the_operator_was_shown` and `a_base_from_beyond_the_logs_is_saved_although_the_loss_is_accepted`.
