# Suspending a session instead of ending it

A session that cannot go on is suspended with everything it has, and only an operator's close deletes it. An input on which the app fails is
logged, its client is told, and the session carries on from a projection that never ran it.

## The problem

At `2a20481` one field of the ledger, `ending`, stood for three things: an operator's close, a trap, and a recovered log that someone had contradicted.
Ten seconds after any of them, every host deleted the session. Scripts against real hosts showed what that cost, with no host at fault:

| What happened | Result |
|---|---|
| One client resumed with a wrong digest during a recovery, or had never joined | The session was deleted, 8 times of 8 |
| Sixty legal turns of 100 ms on one-core hosts | 11 to 21 sessions deleted as `app_failed` |
| A close or a trap while the service was down | 0 of 20 effects of acknowledged inputs applied, and `close` reported success |

The simulator had passed 110,000 seeds, because its oracle took an ending as an honest refusal and asked no more.

## Undoing a failed turn

| Option | Cost to a healthy session | Why not |
|---|---|---|
| An undo log of the pages that each turn writes | A write barrier in every turn. Cuts already have one, but only while they last | Every input would pay for an event that should be rare |
| Run the failed turn on every copy, and carry on from the half-changed state | None | The app's invariants are broken, and a turn that ran out of time stops at a different place on each host |
| **Drop the source's copy** | None | Chosen |

Neither of the first two was built. The third needed almost no new code: a source without a hot copy already fences to one that has, and otherwise rebuilds from
its base. Its price is that each failure uses up one copy, so a second and third in quick succession can wait for a rebuild. That is one reason why three in a minute suspend.

A failed event of any kind is used up when it is logged, and `resume` only lifts the suspension. Offering to run it again would be useless until an app can be
upgraded, since the failure is the same on every host. The start is the exception, because nothing can run before it.

## Whose fault it is

A turn that runs out of time might finish elsewhere. The attempt is logged, since the second host must know that it is the second, and the first host then runs no turn for 3 s
while the session moves. With only one host in range it tries again itself, and the app is never blamed. That stalls the session until another host rises, which is better than
failing a legal input.

## A contradicted recovery

A client that has seen more than the recovered log may be right or wrong, and nothing that the hosts hold can tell which. I looked for a way to dismiss a client that never joined,
and there is none: its joining may be in the part that was lost. So any client can suspend a session during a recovery, and an operator must bar it. The objection is logged, or the
session would be confirmed by another client as soon as the objector went quiet.

## What suspension made worse

Three old disks can bring back an old crew while the real one serves elsewhere. That crew has the higher term, and used to be contradicted and deleted within seconds. Suspended, it lives on and follows the sky, so it
would invite the real members' hosts, and an invitation from a higher term seals a member and replaces its log. The hazard was there before, whenever the old crew was out of range. A crew now
records where its recovered log ended, and until it is confirmed, a host that knows of a later commit declines it.

## Closing

A closing session runs no turns, even for the service's answers. An app that answers each answer with another effect would otherwise never close.

## A bug found on the way

A source that rebuilt its copy within one term forgot the inputs that it had queued, but had told the client that it had them, and a client sends again only in a new term.
That was rare while only a divergence caused it. Each message now says since when the source has held what it reports.

## An emission after the deletion

Simulator seed 8406130 failed promise 4: a host "emits from a log that lacks" an acknowledged entry. The session was closed, and its source answered a client and deleted the session in one poll. The answer was made from the whole log and was right,
but a poll's writes are carried out before its messages, so it left after the deletion. A poll that deletes now emits nothing. I could not make a story hit that millisecond, so the seed is pinned, and every story checks the rule.
