# One account of what has left a session, and one of what it owes

## The problem
Five places each listed what a session had done or still owed: a tombstone's `Progress`, a restore's `Missing`, its `LaterOwner`, the ledger's `Untold`, and the reason for `unsaved`. A forced close had a sixth.
Calls and jobs were added to some of them, and nothing failed for the rest. Testers found [O2682](bugs/o2682-restore-hides-calls.md), [O2769](bugs/o2769-close-abandons-inputs.md) and [K2472](bugs/k2472-oracle-owes-outputs-to-a-client-that-never-joined.md) with no fault at all.

## The design
`Progress` counts what has left, and `Progress::beyond` is the only comparison. `Ledger::owed` returns what is owed, and `Owed::needs_save` is the only judgment. The commands put each into words in one place, `shortfall.rs` and `owed.rs`. All of these take their struct apart without `..`.

| Owed | A close | If it is left |
|---|---|---|
| Effects and calls | Waits for them | It does not end. A call that cannot leave is ended as not sent, and keeps the session |
| Answers, and the last turn | Gives them for a stated time | A failure keeps the session. A missed success is named |
| Jobs and unfinished inputs | Runs jobs for that time | They keep the session |
| Outputs | Waits for each client that is connected | The client is named |

## Options
Only the chosen ones were built, and nothing here was timed.

| Question | Chosen | Instead of |
|---|---|---|
| Outputs for a client that is away | Name it | Keeping the session. A restored session does not send those outputs, so a save would keep nothing, and every close after a client had left would need an operator |
| A missed success | Name it, as before | Keeping the session, which would stop [every close that outlasts an outage](answers-during-a-close.md#what-is-kept) |
| Unfinished inputs | Keep the session | Only naming them. A long poll cannot be told from an order, and the last turn lets an app end its polls |
| An old tombstone's calls | Unknown | Zero if the save's app names no service. A later version may have |
| A close for a save | A request of its own, logged in one entry | Taking the note of an awaited save as the close. A suspended session must first announce its close, and commands of version 6 send the two in the other order |

## Wrong guesses
- That `closes_with_save` could be deleted. It is in the ledger's stored bytes, and copies of both versions must agree on it. It is now set only with a close, which was all that was wrong with it.
- That the command could simply ask for the close. It would then stop a session during an outage of its site, where it used to fail and leave it serving. It still logs first that a save has begun.
- That telling the app of an unsent call was enough. The ledger then forgets the call, and an existing story showed the session deleted.

## What it did not achieve
The code is longer. Version 6 needs the old fields of a status and the old way to close for a save, and both can go with it.

## Left alone
- Timers are not counted. Every app with a tick has one.
- A close's time for jobs does not begin again at each result, as it does for effects. An app with slow jobs needs a `closing_time`.
- A restore does not say that the original was upgraded after the save, though a close does keep that.
- Effects and calls of a later owner include those that it inherited, so a copy that did nothing may be named.
