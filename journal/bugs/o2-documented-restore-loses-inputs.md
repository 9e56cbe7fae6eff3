Fixed. **O2: the documented way to restore lost inputs.** Save, close and restore dropped all that was acknowledged between the first two.

## How it showed

Found by the independent review of `171906a`.

Under 1,000 inputs a second, the restored session lacked 1,077 of 3,088 acknowledged inputs. It said so only after the original had been deleted.
The case is `audit/cases/saves/documented_restore_loses_inputs.py`.

## Cause

A session ran on after its save, and a close knew nothing of saves. No command stopped the turns without also deleting the state ten seconds later.

## First fix

The ledger records what has been saved (`Saving`), and the last entry with an input, an effect or an upgrade. A closing session whose last save lacks
one of those stops, tells its clients how far they got, and waits as `unsaved`. The hosts decide this in the order of the log, so it has no race
with clients, and it survives handovers and power cuts.

- `session close --save DIR` logs that a save is awaited, stops the turns, saves, and logs that. Only then is the session deleted. The page now gives this and `restore`.
- The old three commands lose nothing: the close exits with 1 and keeps the session, and the restore is refused. `--discard-unsaved` and `--force` override that.
- `close --save` can be cut short at any point and repeated. A save marks its directory as unfinished, and a later one clears such a directory.

A refusal by `restore` alone was considered. It comes too late, because the close has deleted the inputs by then.

A session with no source cannot log a save. `session save` then says that the save is unconfirmed, that it was not logged, and to close only with `--save`.
A confirmed save that cannot be logged within 10 s exits with 1.

## Cost

A new note in the log, two fields in the ledger, a request, and the state `unsaved`. A save costs one entry. A session that was once saved and has been used since
needs `--save` or `--discard-unsaved` to be closed.

## Tests

In `crates/cli/tests/operator/saves.rs`, `the_documented_way_to_restore_loses_nothing_under_load` reads its commands from the page, and
`a_close_keeps_a_session_that_has_taken_inputs_since_its_save` runs the old three. With the old page and no hold, the first found fewer inputs in the restored
session than were acknowledged, and the second printed `turbine-7 is closed`. The story `a_close_keeps_what_the_last_save_lacks_through_a_handover_and_a_power_cut` found
the session deleted. The first case now has 2,134 of 2,134 inputs.

## Attacks

`close --save` was killed at a random moment, had its source restarted, and was raced with a plain `save` and a plain `close`, 12 times each under load. Every restore had all that was acknowledged.
Three other attacks succeeded. Their fixes were then only read, and nothing more was found.

- **A save without a source, a recovery, more inputs, and a plain close** deleted those inputs. Such a save now leaves an empty file on the operator's machine, and a close that finds it keeps the session
  (`a_close_keeps_inputs_that_came_after_a_save_which_no_source_logged`, which printed `job is closed`).
- **A repeated `close --save` trusted the save in its directory** after old disks had taken the session back and it had run on. It deleted two inputs and said that all was saved. It now asks for a new directory after any
  recovery (`a_repeated_close_does_not_rely_on_its_save_of_a_history_that_was_lost`).
- **Two saves at once each replaced the other's note** for as long as they asked, and a plain save could cancel an awaited one. A note that asks for as much now satisfies a request
  (`commands_that_log_their_saves_at_once_do_not_undo_each_other`, in which both stayed `Pending`).

- **The first of these, with the close from another machine,** still deleted the inputs. The hosts that hold the session now store that it was saved, and tell its next confirmed source, which logs that (`node/saves.rs`).
  They are not released before then, and a close that finds one of them still waiting logs it itself. `a_close_from_another_machine_keeps_inputs_that_came_after_a_save_which_no_source_logged` printed `job is closed` before.
  The stories `a_save_without_a_source_is_logged_by_the_next_one_and_outlives_the_host_that_gave_it` and `a_host_that_was_replaced_is_not_released_before_its_save_is_logged` lose that host before the close.
  It costs a request, two messages between hosts, a field in a replica's metadata and status, and one sync for such a save.

**That left open:** every host that answered the save stays out of reach from then until a plain close from another machine, while the others serve on.
`a_close_keeps_inputs_that_came_after_a_save_from_a_host_that_never_returns` still failed. Take two histories:

1. A host is cut off and gives a save. Its crew replaces it and takes more inputs. A plain close comes from another machine.
2. The same, with no save.

The save reaches only that host and its operator's machine, and neither is heard from again. `a_save_from_a_host_that_never_returns_leaves_the_other_hosts_exactly_as_if_it_had_not_been_made` runs both, and finds the other hosts' logs
and statuses equal. So whatever keeps the session in the first history keeps it in the second, where deleting it is what was asked for.

- **Keeping it while any host is silent** was built, as one more condition in `session close`, and dropped. Some host of 1,600 is always silent, so there it is the same as a flag for every close. Nor is it enough: if the host comes back
  with an empty disk, every host answers, and the two histories are still the same. Only a flag for every session that has ever lost a member would do, and an operator who must always give `--discard-unsaved` loses the guard that does work.
- **Refusing such a save** would refuse it after a power cut too, since one host that answers cannot tell whether the others are down or serving. That is when a save is needed most. Another exit status would not keep the inputs.

The save says that it is unconfirmed and has not been logged, and how to close the session. Its `--json` has `logged`. A close that overtook a save was another bug, [O57](o57-close-overtakes-a-save.md).

In one more attack the only host that had answered a save rejoined and was then emptied. A plain close from another machine kept the session, and `--discard-unsaved` closed it.

## With stations
A save that no source can log is recorded at all of the site's [stations](../endings-at-stations.md) before the copying begins, and is otherwise refused without `--unrecorded`. The next source logs it, and a station declines the close of one that has not.
One station would not do, since a close needs only one, and that can be the other.

The story that still failed now passes, with the save recorded as the command does it. The one that showed the two histories equal is deleted, since they no longer are.
`a_save_from_a_host_that_never_returns_holds_up_a_close_from_another_machine` in `audit/cases/closing/stations_keep_endings.py` runs the commands.

## Without stations
Such a site closes nothing. The word that reopens a session there [records it as saved if a host is silent](o1541-emptied-stations-forget-a-save.md). The case is `stations_without_records:a_save_from_before_stations_holds_up_a_close_while_its_host_is_silent`.
