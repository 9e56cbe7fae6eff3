Fixed. **O909: A plain `create` closes a real session for good.**

## A plain `create` closes a real session for good

**Promise:** Q8, Q83.

**Faults needed:** the crew starts with its disks unmounted. Each station's disk is replaced in turn, with a `session list` after each. Then `session create` with the same name and no flag.

**Harm:** `list` calls the session `unstarted`, and says to repeat the command; `create` exits with 0. With the disks back its client gets `discarded`, and `resume` says that a close is final and that it must be saved and restored.

**Cause** (by reading, unless it says otherwise): `crates/admin/src/records.rs:112-121` repairs facts and not marks; `crates/admin/src/names.rs:107,150`.

**Runs at 193c9407:** 5 of 5. The control (one station) passed 5 of 5.

Found by a review of the code and the journal, and then reproduced.

## A `session create` that is refused ends a running session for good

**Promises:** Q8 (P15: only `session close` ends a session), Q1, Q7, Q83, Q30 (an empty station disk is safe), Q82 (repeating a `create` is harmless).

**Trigger.** Three modelled faults, the first in a narrow window. One station dies during a `create`, after recording the name and before the first note. The `create` succeeds, and the session serves and moves to other hosts.
Later its crew is out of reach for a while, the dead station is started on its own disk, and the other station gets an empty one. `session show` then says that the session "is unstarted, and waits for the command that named it ... to be repeated".
The operator repeats it. No host's disk is touched.

**Harm.** The `create` exits with 2: "cannot tell whether there is an open session `job`". But it has already recorded that session as closed at both stations. When the crew returns, with 20 acknowledged inputs, it stops for good.
Its client is told `discarded` (1 run) or only `unreachable` (2 runs), and `resume --accept-loss` is refused. The data can still be saved. A restore would need new tokens and drop uncollected outputs.
This is not O911, in which both stations are emptied and the name is given away.

**Cause.** `crates/cli/src/commands/session/create.rs:72` calls `free_if_abandoned` before it looks at `survey.gaps`. `crates/admin/src/names.rs:107` calls a session unstarted if its *founders* answer and no station has a mark,
without reading the founders' tombstones, which name a later crew. The guard in `records.rs:53`, that every station has a `crew` fact, is defeated by `read_records` (line 118), which copies that fact to the emptied station. `names.rs:150` then records the close.

**Runs.** 3 of 3. The control has the same faults and no second `create`, and was served again 3 of 3.

Found by the tester who checked clients' records under faults.

## Fix
`admin/src/unstarted.rs` closes a session only on proof that it never ran. Each station must still have the announcement itself, which is known by `last_rejected`, a fact that neither an operator nor a host's disk refills. No founder may have a tombstone that names a later crew. The command makes its other checks first. Each station then refuses the session a first note, unless it has a mark, and only if all have done so is the close recorded. So a session that starts between the look and the close is not closed either.

A new stored fact that the session has run was not needed, and would have changed the stations' format.

## Cost
If a station loses its disk while a name is abandoned, the session is `missing` and needs `close --force`. Stations have one more request.

## Test
`audit/cases/run create_closes_a_session_that_ran refused_create_ends_a_running_session`. Line numbers above are those of `193c9407`.
Also `a_first_note_can_be_refused_only_until_it_has_come`.
