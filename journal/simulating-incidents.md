# Simulating clients, failed turns and operators

Half of the simulator's seeds now add *incidents* to their faults: things that clients, the app and the operator do. The oracle judges them with
its own replay of the log, which shares no code with the ledger.

## The problem

The log and the store had held under every fault of a host or a link, and acknowledged work could still be lost with no fault at all: by one
wrong `resume`, a token opened twice, a trap, or a close while the service was down. The simulator had met none of these, because its clients were honest
and stayed for ever. Its oracle also applied entries with the product's own `Machine`, so it would have agreed with a mistake in the ledger.

## What a seed draws

| Incident | Varied by |
|---|---|
| A visit | 1, 3 or 18 new clients, who leave with or without a goodbye |
| An absence | Up to 9 s, against an expiry of 2 s, 4 s or an hour |
| A false record | Inputs, outputs or digest; under a token that is in use, or a new one |
| A shared token | Opened afresh or resumed; with the same bytes or others |
| A failed turn | An input, timer, answer or join; a trap, or a turn that is too slow on one to three tries |
| A burst | 37 MiB for one client or for all, while the source hears nothing from its followers |
| A close | With the service down or not; by force or not |
| A revival | The founders' first disks are put back while the session lives on other hosts |

Three in ten wait for a fence, a takeover or a recovery. The operator is absent, careful or hasty. Incidents have dice of their own, so
`Plan::without_incidents` gives each seed the plan that it always had, and the older fixed seeds are still run that way.

## What is checked

- Each acknowledged input is in the history **with the bytes that this process offered**, and so is each one that a refusal calls saved.
- A turn that is logged as failed fails again in the oracle's app, which then discards it. Its client is told, and is told of no other.
  A slow turn is blamed on the app only after an earlier attempt.
- Every 200 ms, the disks still hold the whole history and a base to replay it on, until a close has gone through. No entry resumes, bars or closes unasked.
- When a close succeeds without force, the sink has applied every effect.
- Once the faults are over, a new client is served, and a close finishes. A session that waits for an absent operator must deliver what it owes and keep its crew whole.

## What it found

None gave a wrong output. Each has a story or unit test that fails without its fix.

| Seeds that failed | What happened | Fix |
|---|---|---|
| 6 of 1,500 | The first input after a resume was judged by the failures that the resume had forgiven, and suspended the session again | The entry that resumes runs no turn |
| 3 of 1,500 | A dispute held up a close, and the state said only "closing", so the operator could not know whom to bar | The dispute is shown |
| 7 of 10,000 | An expired client's refusal told any process with its token that the *other* process's inputs were its own, and saved | Only their sender is told that |
| 1 of 10,000 | **Service stopped for good.** Each new source waited a second for a client that was 16 MiB behind. The others complained after 0.6 s, so the session moved: a hundred terms in 30 s | No wait for a client that is not there, and the others are told of congestion |
| 1 of 30,000 | A dispute that was over was reported to a client, with fewer inputs saved than it had since had acknowledged | It is forgotten once its term has served |
| 1 of 60,000 | A client with one unconfirmed output took a source's congestion for its own doing, and reported no refusal however long it waited | Only with 1 MiB unconfirmed |
| 1 of 30,000, then 1 of 20,000, then 1 more | **The real crew's data was deleted** by a crew revived from old disks, which invited its hosts and then released them | See below |

A host refuses to give up its data to an unconfirmed crew that lacks what the host knows to be committed. The question is how it can tell.

1. By whether its position lies between the recovered log's end and the recovery's term. A revived crew that is recovered a second time has a later end.
2. By every such gap. A revived crew jumps past the term that a client shows it, and the real crew's terms are then in no gap.
3. By those jumps too. In the third seed both crews came to use the very same terms.
4. By recoveries, which is the rule now. A position counts as held only if the recovery that it followed is one of the crew's own, and no later one cut it off.

My wrong guess, twice, was that terms could tell two histories apart.

## That the checks can fail

Each rule was removed in turn, and seeds 800 to 2,399 were run, as the tests run them.

| Removed | Seeds that failed | By |
|---|---|---|
| A client is told that its input failed | 246 | No divergence |
| A hello is compared with the ledger | 169 | Honest refusal |
| A slow turn is tried on a second host | 105 | No divergence |
| Repeated inputs are compared | 53 | Acknowledged means kept |
| A suspended session is not deleted | 34 | Only an operator discards |
| A close waits for effects | 30 | Only an operator discards |
| Expiry takes as long as the app says | 23 | Honest refusal |
| Back-pressure counts uncommitted output | 1 | Honest refusal |
| A revived crew is refused the real one's hosts | 1 | Only an operator discards |
| A close waits for connected clients' outputs | **0** | Left to its story: the oracle demands it only in calm weather, where the outputs arrive first anyway |

## After the last fix

At `3bcd52d`, 100,000 fresh seeds from 40,000,000 simulated 399 hours, and none broke a safety promise. Two failed on progress, with a voter that had no hot copy 20 s after the last fault.
In 40098731 failing inputs were still costing copies. In 40008496 the voter was a successor whose base was being paced over 20 s. [Both have since been fixed](repair.md).

## What is excused, and what is left

- The limit of two seconds on service is lifted only for the clients that an incident concerns, and only while it lasts. [The promises](../docs/promises.md) list each case.
  The first version lifted it for the rest of the run, which an independent review caught.
- Each failed turn costs the source its copy, and several in a row keep a client waiting until it is refused. With the log standing still, the rebuilding copy's backlog
  looked endless, so it was watched for 2.5 s before a leap that took 25 ms. It is now judged after 0.3 s.
- An attempt at a turn was remembered by the client alone, so another process's input under the same number could be failed after one try. Two seeds in 12,000 found that.
- A process that starts while the session is suspended does not learn that its last input failed until the session resumes, since it repeats nothing until then.

- Saves, restores and `Discard` are not simulated.
