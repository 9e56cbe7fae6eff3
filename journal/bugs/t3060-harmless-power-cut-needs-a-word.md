Partly fixed. **T3060: a power cut that harms no disk leaves a session waiting for an operator, if it comes just after the session's creation or after a failed forced close.** Nothing is lost.

- **Promise.** 17: after a power cut of any hosts and stations that harms no disk, a session reopens within 5 s.
- **Trigger.** The crew and a station lose power while one voter has nothing of the session on its sound disk.
  - `session create` has exited with 0, and the third founder has not yet synced. That is plain use. Inputs may have been acknowledged meanwhile.
  - A `close --force` has reached one voter and exited with 1, and the other two have gone on serving.
- **Harm.** The session is `unconfirmed`, "because it was recovered without one of its hosts' disks", until somebody runs `cluster add-stations --disks-are-current`. It then has every acknowledged input.
- **How often.** The first form lasts as long as the slowest founder's first sync. With syncs of 2 to 150 ms, and cuts aimed at the 30 ms after a `create` had ended, 4 of 23 sessions asked for the word. One of those four creations had exited with 0.
- **Cause.** `decide_recovery` in `crates/protocol/src/node/recovery.rs` sets `short_of_a_disk` if any voter has no whole log. A host that never stored the session, or that has a tombstone, answers as an emptied one does.
- **A fix brought it in,** that of [R1560](r1560-one-old-disk-passes-for-two.md). `58693543` reopens by itself in both forms.
- **Fix of the failed close.** Its tombstone records where the deleted log ended, if a running member had all of it. A recovery from a log that is no shorter counts that host as a sound disk. A tombstone alone would not do: the deleted log may have been the second copy of a commit, beside one old disk. `crates/model/src/witnesses.rs` finds that loss, and none with the rule.
- **Fix of the creation.** `create` and `restore` wait up to 2 s for every founder's first sync. That closes the window for any disk that works.
- **Still open.** A founder's disk that hangs from the creation until the power cut, as in the case. Three ways were thought through, and each would turn this wait into a possible loss.
  - The other two disks could say that the third has never synced. A backup from that moment says so too, which is R1560 again.
  - The spec could name each founder's log directory, whose mark has a random id. A log that has lost files keeps its mark, so damage beside one old disk would pass.
  - The third's acknowledgements could count only once both others have logged that. Then two founders are no majority if one of those dies first.

Found by a model, from the list in [the decision](../witnessed-recoveries.md#noticed-and-left-alone).

    audit/cases/run T3060
