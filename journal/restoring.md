# Restoring a saved session

A restored session is founded from an ordinary base, which the operator's machine makes by replaying the save and uploads to the three founders.
Its clients start afresh, and its effects keep the keys of whichever session made them.

## The problem

A save could only be replayed. It also copied a follower's log as far as that follower's commit index, which trails the acknowledgements, and which a
restarted host does not have at all. So a save was least complete just when it was most needed.

A save now goes to the end of the most advanced log, and waits until the source has committed that. Under `smoke`'s load, 53 saves in a row spanned ten terms and a
killed and wiped source. All 53 replayed, and one said that it was unconfirmed.

## Where the state goes

| Option | For | Against |
|---|---|---|
| Name the state by hash in the charter, and ship it as a bundle | No new calls | A bundle may have 256 MiB, which the reference state alone fills. Hosts never delete bundles, so a closed session's memory would stay on them. It would be fetched without pacing |
| Put the state in the log, as the first entries | Durable by the usual rule | Every session on a host shares one log, and waits for its syncs |
| **Start the log after a base** | After founding, nothing is special: bases are moved, repaired and deleted as ever | One upload path, and a reservation that must be renewed meanwhile |

Only the last was built. The others were ruled out by reading, and have no numbers.

| Incompressible state | `session restore` | `session save` of that base |
|---|---|---|
| 256 MiB | 3.4 s | 1.9 s |
| 512 MiB | 6.4 s | 3.9 s |

These are single runs of a debug build, with four hosts on loopback and a load average of about 55 on 32 cores. The state's digest was the same before and after.
No base was left on any host 12 s after the sessions were closed. Both directions send 1 MiB for each round trip, so over a real link they are bound by its delay.

## Effects

The app goes on counting where it was, since those numbers are in its memory. The charter lists each ancestor with the last effect that it had made, and the host turns
the app's number into a session and a number within it. The ledger's digest skips inherited effects, so the service's position can still be compared with it.

An inherited effect cannot go under the new session's term, which begins at 2: a service that rejects stale terms has seen higher ones from the original. Nor
is the term at the save enough, since the original may have moved since. So it goes under 2⁵³ − 1. That also shuts the original out of such a service for good.

## Clients

Keeping their accounts would let a client continue its numbers, but only one that saw nothing after the save. Every other would be refused as out of step, and its number wasted.
Starting afresh treats all alike. The price is that outputs which nobody collected are not sent again.

## Only one copy may run

At first the command decided this. It asked every host, and went ahead if one vouched that the original had stopped and none showed another copy running.
The wrong guess was that one look is enough, because a stopped session stays so until an operator acts. The audit broke that twice:

- A restore that raced a resumption, or another restore, left two sessions serving, in 2 of the audit's 7 runs. Both commands had looked before either acted.
- With the first copy's three hosts frozen, a second restore succeeded every time. The original's tombstone ended the search, and silence counted as absence.

| Option | Against |
|---|---|
| Look again after founding, and withdraw | Both copies may have emitted by then, and a silent one is still missed |
| Have every host answer | Some host of 1,600 is always down. It orders nothing |
| Derive the new id from the original's | Two crews could then be founded under one id, which is worse |
| The original records the copy, and then the copy is founded | After a crash between the two, the record names a session that may not exist. A founder that was wiped looks just like one that was never told |
| **Found the copy stopped, have the present owner record it, and then start it** | Two more commits, a new state, and a crashed restore leaves a session to resume or close |

Only the last was built. [The protocol](../docs/life-cycle.md#owners) describes it. The record carries an epoch because ownership can return: the original
may be resumed once its copy is closed.

A majority of tombstones would not do. Three rivals can split three votes for good, and one old disk lets two majorities disagree. So all the last voters answer, as in a recovery, and are written in order.
A closed session stays for 10 s, during which its crew can still change. Its log cannot take the record then, because members have already copied it for their tombstones. A restore ends that stay early.

The look at every host that answers is still there. It gives better errors, and it is all that is left when old disks have lost the record.

## A close that is interrupted by a recovery

Clients were told of a close as soon as it began, and left. If the crew then lost its majority, the session waited for a client to confirm its log, for ever, and
the only way out that the commands offered discarded its effects. The audit met that in 2 of 7 runs.

A recovered log that holds the close is not enough: old disks may hold one that was never committed, while the session went on. So the source logs a second note once the
close is committed. A log with that note holds every turn, and needs only the service's word. Clients are told one commit later than before, so there is always either the note or a client that has not left.

## What went wrong

- The first base was at first put at entry 1 of term 0, so that the first source would have term 1 as in any other session. Members drop messages that name such a position,
  and nothing ever committed. It is now in term 1, and the rules that asked for term 1 ask whether a term is the session's first.
- A save from a recovered session called itself confirmed because a source had committed it. A recovered log can be committed and old.
- The test that wipes a restored session's hosts also wiped two of the original's, in the seconds for which a closed session stays. The survivor kept it as
  *lost*, for ever and under the same name. Members now write a committed close into their metadata, and delete the session when they find that there.

## The rules in full

[The manual](../docs/saving.md) has what an operator needs to act. These passages were in it, and are exact about the cases at the edges.

After a confirmed recovery the save has the session's own log. `save` and `close` name each host that holds entries which the recovery left out.

That may be from a host that the recovery missed, or be a base alone.

It also shows each turn after the base on which the app failed, and the one that suspended the session even if that is older: the event, what its host calls returned, and why it failed.
It runs that turn again on a copy of the state, says whether it fails in the same way, and carries on without it, as the session did. It cannot do so if the save begins after an upgrade of the version that failed.

It is also refused if the replay differs from what the source recorded, or [copies disagreed](../docs/saving.md#when-copies-disagree) when the save was made. If every host has reported `diverged`, the source's memory was damaged, and `--accept-divergence` restores the state that replay gives.
Clients and the service may have been sent other outputs and effects. A turn that cannot be replayed at all is left out with its entry and all later ones, and the command says so. With `--json`, `stopped_by` names that entry.
If replay gives an unanswered effect other bytes, the restore also needs `--accept-doubtful-effects`. The effect keeps its key, so a service that has applied the damaged one skips it.
If replay makes more or fewer effects, or an earlier release logged them, their keys are not known, and the service could apply both.

Before the copy starts, and again in its report, it says how many inputs and effects the original committed after the save, if a host still knows. Like `session resume`, it also names any other session that has had the state since, unless that is known to have had no inputs or effects.

- **A rejection may be unknown.** Each session's log and tombstone keep its last 256 rejections, and 4 KiB of their bodies. A session that may have called the effects has forgotten one, or has no confirmed log or tombstone within reach.
  If that session is closed, it is enough that all of its stations show no such rejection.

A suspended original stops calling the service once it has given up its state. Its effects are kept, and sent when it is resumed or closed. Both commands first give it the other sessions' rejections, and take the same flag.
Its close does not begin until the restored session has had the answers to the effects that they share.

`session resume` refuses to accept a loss while the stations are noting new commits of another crew. It also refuses once if they have noted more since that loss was last shown. The source remembers that, and so does your machine, in empty files `ID.shown*` that are kept like `ID.saved`. If they note more while the command runs, it accepts nothing and exits with 1. A host whose log or base is given up first saves it in [`left-out`](../docs/resources.md#files-that-only-you-delete).
