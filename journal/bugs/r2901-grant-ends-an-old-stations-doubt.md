Fixed. **R2901: a session that was closed by force serves again with no operator's word, although its stations know that a record is lost.**

- **Promise.** A closed session never runs again. "Outside it" says that undoing a close takes `--accept-loss`, and that an emptied station makes a recovery wait.
- **Trigger.** A crew is recovered while it is out of range and cannot move, so that the stations confirm the crew and no turn runs. It is then frozen, and closed by force at both stations. One station returns on a disk from before that recovery, and the other on an empty one. The crew wakes, and moves into range.
- **Cause.** `Confirmation::new` and `follow` (`source/confirmation.rs`) set `needs_no_mark` for a crew that is confirmed, so `Marks::Missing` no longer waits for an operator. `Stations::await_grants` then asks both stations for the generation that they have forgotten.
  `Station::on_host` ends its doubt at any grant, since "a recovery asks for grants only if no record is lost, or on an operator's word". `send_notes` guards its own late grants against this, and `await_grants` does not.
- **Fix.** An earlier confirmation no longer stands for a missing mark while every station is in doubt and a record is lost (`Stations::may_have_forgotten_an_end`). That is the test by which a running session already waits, so no grant is asked for until an operator has spoken.
  The first idea was to ask whether some station still has the generation. That misses a backup from between the recovery and the close.
- **Model.** The rule is in `crates/model/src/words.rs`, which was written with the fix of [R3300](r3300-earlier-word-undoes-a-close.md).
- **Cost.** A crew that was confirmed out of range now waits in the same case as a running one.

Found by a model, from a line in [the leads](../leads.md). The control leaves the recovery out, and the session then waits for an operator.

    audit/cases/run R2901
