# Calls at most once

## The problem
An app had one service, one method and one queue, and that service had to honour `Idempotency-Key`. Most servers have never heard of it. Such a server stored an order twice
after 5 s of silence, a lost source or a restore, and [no rule for repeats](repeated-calls.md) can prevent that. The named services of `b38d524f` repeated calls in the same way.

## The rule
A source logs a *claim* to a call, and writes no byte until the stations have noted it. Only its memory can show that it has written none. So a later source asks it:

| The claim's host says | The source |
|---|---|
| A request is open | Waits, and the host is not released from the session |
| The call has ended | Logs that outcome |
| No byte was written, and none will be | Logs a claim of its own |
| That it does not know, or nothing for 5 s | Logs the call as unknown |

`crates/model/src/calls.rs` has 35,540 states, and a counterexample for each of seven rules. In the model a replaced source may send at any time, so safety needs no lease.
The host therefore checks none, and an upload needs none renewed, as it did in `b38d524f`.

The seventh rule was missed at first, and found by reading. A save or an old disk may end with an entry that was never committed, and that says "not sent". The real history may have sent the call since.
So a restore or a loss makes that unknown too. The app is told an outcome only after its commit, so what it has already been told stands.

## Options
Only the chosen ones were built.

| Question | Chosen | Not chosen |
|---|---|---|
| Numbers | Calls have their own, as jobs do | `b38d524f` gave effects a queue for each service under one numbering. Stations' counts, positions, ancestors, past rejections and keys all assume one queue, and each would have needed a rule and a conversion. Now none has changed, and old data only lacks two fields of the ledger |
| When to claim | In an entry of its own, once the call is first in its queue | With the call's turn. That saves one commit, but a lost source would make a whole queue unknown, and not one call |
| How an outcome is logged | As a note, and then given to the app from the ledger | As the turn's event, as for effects. Those then needed notes as well for rejections, suspensions and closes ([O1981](bugs/o1981-restore-repeats-an-answered-call.md)). One path costs a commit, and logs an answer twice |
| Deadlines | The source's clock, and the logged uptime after a move | The app's clock, as in `b38d524f`. It stops in a suspension, and needs a grant. The price is a deadline that may be a second or two late after moves |
| An answer after "unknown" | Dropped | A second event. Every app would need one more state, for a case that it must handle without that event anyway |
| A service that honours keys | The same claims, with `Attempts` deciding on repeats within each | Passing each service's `Attempts` along with the fence. Claims already say whom to ask |
| Its calls after a restore | Unknown, like any other's | Repeating them under the original's key needs the record of past rejections, for each service |
| Which recoveries doubt every call | Those with an accepted loss or a missing mark | All of them. A power cut would turn every queued order into a question for a person |

A call is repeated only if its service was declared to honour keys both at the earlier claim and now. The declaration may have changed together with the address.

## A close
A close waits for calls as [for effects](answers-during-a-close.md). An unknown call is reported and keeps nothing. The calls behind it are logged as not sent, and those keep the session as `unsaved`, as a missed rejection does: they are orders that nobody has.

The last turn needed only an event and a time, since the stage in which an app gets its answers was there. Whether the app wants one is in the ledger. The source's copy says so only with its first batch, and a close may come before that.
A close with `--save` has none, since that app lives on. Timers still do not run.

## What the tests found
- **A former source was kept for good,** in 5 of the simulator's first 400 seeds. The ledger named it in a claim, and a recovery that waited for an operator never asked it. Asking it whether it remembers a claim left 1 seed in 2,000. It is now kept only by a confirmed log, so a recovery can cost an answer, which is then unknown.
- **The last turn ran twice,** in a story that loses the source just after it. The new source looked at the committed ledger, which did not have that turn yet.

## Left alone
- A killed source holds up its call's queue for 5 s before the app is told. A shorter wait would make answers unknown whenever a former source stalls.
- A former source makes no repeat. So after a handover, a silent request to a service that honours keys is waited for until it ends, for up to 5 minutes.
- A call without a deadline keeps a close waiting while its server cannot be reached, as an effect does.
- Named services are not asked for a position. If every station is put back together with the crew's disks, nothing shows the lost claim, and the call can be sent again.
