# How long to batch

## The problem

With the app's compute at zero an input cost 56 µs, against a target of 20. A profile of the live thread is flat: a third is the kernel, an
eighth QUIC, and no function has 4%. A round costs about 70 µs, almost whatever is in it, and a sync about 100. So the cost is the number of
batches, and the question is where waiting buys the most. The budget is small: median latency may be 3 ms above the floor, jitter alone takes 0.6, and
a slower machine needs slack.

## Options

`scenarios/cost.toml` for 15 or 16 s, one run each, on 32 cores. Cost is for the time under load. The two groups are from different machines, and the
same row can differ by 5 µs between runs.

| Where the wait is | Above the floor p50, p99.9, ms | µs per input |
|---|---|---|
| *At `4520fb5`* | | |
| The client, 0.5 ms | 2.20, 5.7 | 64 |
| **The client, 1 ms** | 2.26, 4.8 | 56 |
| And rounds at least 0.5 ms apart† | 3.85, 6.6 | 33 |
| The client 2 ms, and rounds 1 ms apart† | 6.2, 9.3 | 22 |
| *At `a8f3771`, with the client at 1 ms* | | |
| Nothing more | 1.94, 41 | 57 |
| All followers but the nearest get entries every 5 ms | 1.93, 6.1 | 52 |
| The same, every 10 ms | 2.00, 6.1 | 54 |
| Every 5 ms† | 2.14, 6.1 | 61 |
| And a host runs all its turns on a beat of 0.5 ms† | 2.57, 6.8 | 56 |
| A beat of 1 ms, with the client at 0.5 ms† | 2.20, 7.4 | 54 |
| No beat, and rounds 0.25 ms apart† | 2.87, 6.5 | 40 |

† With [a third voter that only logs](third-voter.md), which matters little when the app computes nothing.

Threads that spin for 0.3 ms before they sleep were tried on the farm, with two other changes: 0.4 ms less latency, for 12.5 cores in place of 9.8.

## The choice

**The client batches for 1 ms, and hosts add no wait on the way of an input.** That wait is paid once. A gap between rounds is paid at each of five
steps, and by the fence too; the pause comes before cost, so it is off. It stays as `round_interval`, for an operator who would rather have the cores.
The beat and the spinning were removed in `be6861f`.

**The target of 20 µs is missed.** It can be approached, but only at twice the latency that is promised.

Syncs are batched by who is waiting: none for the nearest voter, and up to 3 ms for everyone else. See [the log store](log-store.md).

## Wrong guesses

- **That a beat would batch everything after it.** Turns end one by one, and each wakes the live thread. It saved wake-ups of the pool, and nothing else.
- **That only the nearest follower matters.** With the others' entries gathered, the control's p50 went from 2.1 ms to about 4. A record of single inputs showed why: about once a
  second some host's sync waits 4 ms, and a second voter at the same distance had been hiding that. So entries now gather only for learners, and for a
  voter whose round trip is over 5 ms longer than the nearest's. On the farm, where all hops are equal, that gives back most of the saving.

## Not built

Running a short turn on the live thread would save two wake-ups in about nine, but needs another thread to take over when the turn is not short. Writing the log through
`io_uring` would save about three. Neither would halve the cost.
