Fixed. **O1792: after a power cut, `resume --drop-event` said "That event is dropped" and exited with 0, and the event later ran.**

- **Promise.** docs/protocol.md: an operator is shown nothing that is not committed and noted.
- **Trigger.** The hosts lose power between the source's answer and the commit, and are back within `--wait`.
- **Cause.** The source answered `Done` when it had only queued the note. The command then took any other state for the end of the suspension, `unconfirmed` included.

## Fix
The answer is `Pending` until the end of that suspension is committed and noted, and the command repeats the request until then. [O1791](o1791-rival-drops-take-two-events.md)'s position makes a repeat safe.
If its time runs out, it says that the outcome is not known, and how to find out.

A source that finds the suspension over must know how it ended: by this drop, by a rival's plain resumption, or by a retry for memory. We considered three places for that.

| Where | |
|---|---|
| The memory of the source that took the request | The next failure moves the session at once, so the answer usually comes from another host |
| The last drop, in the ledger | A slow rival could not be answered once the next event had been dropped too |
| **The last 32 drops, in the ledger** | Chosen. Beyond those the source says that it cannot tell |

The note is a new one, `GivenUp`. If `EventGivenUp` had filled that list, a copy that replays an old log would have had another ledger than a converted base.

## The other requests
| Request | Is success reported before the commit and its note? |
|---|---|
| `Resume`, for a suspension | It was, before the note. Fixed with the above |
| `Resume`, for a recovery | It was, before the note: the command took the state `serving` from the committed ledger. It now waits with `AwaitNote` |
| `Resume` with `--accept-loss`, after the confirmation | It was, before both. A source that then failed forgot it, and hosts kept what the recovery had left out. The command now repeats it until the crew has it, and waits for the note |
| `LogOwner`, `LogRejections`, `LogSaving`, `Bar`, `Upgrade`, `AwaitUpgrades` | No. They are `Pending` until then |
| `Found`, `Close`, `CloseAsAnnounced`, `SeedMark`, `Discard` | The answer comes at once, but the command ignores it and waits: for the first note, for the committed close or its tombstones, or for the session to reopen |
| `StoreOwner`, `RememberSave`, `AwaitTombstones` | No. They are `Pending` until it is on disk |
| `Move`, `Drain`, `Reserve`, `Renew`, `AnnounceClose`, `ShowLoss` | They log nothing. `move` waits to see the new source |

The last four rows are from reading.

## Tests
`audit/cases/run O1792`, and the stories in `suspensions.rs`.
