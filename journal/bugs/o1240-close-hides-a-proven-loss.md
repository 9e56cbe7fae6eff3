Fixed. **O1240: after a `close` that failed, `resume --accept-loss` neither shows a proven loss nor refuses beside a serving crew, whose acknowledged inputs are then deleted.**

**Promise.** Q100: `resume` prints what is at risk. saving.md: it "refuses to accept a loss while the stations are noting new commits of another crew", and "a host whose log is given up first saves it in `left-out`" (Q28). Q90: `close --save` has every input ever acknowledged.

**Trigger.** O907's: a former crew comes back on old disks, and the operator cannot reach the real one, which goes on serving. The operator first runs `session close --save`. That exits with 1, and advises: "If nobody is left to confirm it, `session resume --accept-loss` lets it deliver what it owes". The operator does so, and repeats the close.

**Harm.** All of O907's fixes are bypassed.

- `resume --accept-loss` exits with 0 and says only "Its disks may be old". Without the close it exits with 2, and says that another crew is serving.
- The second `close --save` exits with 0 and says "All that it acknowledged is saved". The save has 1 of about 200 acknowledged inputs. The headset is told `lost`.
- If the network heals after the closed session has been deleted, the real crew deletes its log too, and keeps nothing in `left-out`. If it heals sooner, `left-out` is kept.
- With no partition, and all three disks merely put back, the failed close also removes "The session went on beyond this log, as noted at farm/1, farm/2" from what `resume` prints.

**Cause.** In `node/state.rs`, `Closure::Closing` is matched before `awaits_hosts` and `awaits_stations`. So `BehindStations`, `AwaitsHosts`, `AwaitsStations` and `Unmarked` all become `Closing { unconfirmed: true }`, for good.
`commands/session/resume.rs` takes `is_behind` and the risks from that state. `Node::retire` saved nothing for the tombstone of a close. R1241 has the same first cause.

**Runs.** The loss was accepted in 6 of 6 runs. Nothing was left in the 3 in which the network healed after the deletion. The control leaves the first close out, and passed 5 of 5.

Found by the tester of records.

## Fix
What a recovery waits for now comes before `closing` in a session's state, as a dispute already did. Commands that need to know of the close read `SessionStatus::is_closing`.
A host saves a log that an accepted loss has left out, even if it first hears of that from the tombstone of a logged close.

## Cost
Such a session is listed as `unconfirmed`, and no longer as `closing`. A save in `left-out` can now be made after its session has closed.

## Test
`audit/cases/run O1240`, and `a_crew_whose_work_is_given_up_saves_it_although_the_session_has_closed_since`.
