# Choosing the next host

A handover cannot pause for less than the light time to the successor, and two hosts over one site can be 80 ms apart in
the laser mesh. So placement bounds the pause before any runtime is involved.

All figures are forecasts, not runs: sessions follow the advice with a runtime that never fails. They are deterministic.
`cargo run --release -p statite-sky --example shells` gives the per-shell ones (40 wind farms, 4 sessions each, one hour).
"Pause" is light time alone: the hop, plus the change in the ways to the ground and to the nearest voter.

## Three rules

*Longest window* takes the host that sets last. *Nearest* takes the nearest that offers a minute. *Chain* prices every
chain of handovers over the next 15 minutes with one backward sweep. Each cell is hops under 8 ms, and hop p95, at f5e5307.

| Shell | Longest window | Nearest | Chain, linear price | Chain, square price |
|---|---|---|---|---|
| 32 × 50, 550 km, 53° (reference) | 37.3%, 83.0 ms | 99.1%, 2.9 ms | 100%, 2.9 ms | 100%, 2.9 ms |
| 72 × 22, 550 km, 53° | 45.8%, 77.6 ms | 60.3%, 9.3 ms | 84.2%, 35.6 ms | 91.8%, 8.3 ms |
| 34 × 34, 630 km, 51.9° | 64.5%, 53.7 ms | 99.2%, 7.3 ms | 99.4%, 7.1 ms | 99.5%, 7.1 ms |
| 36 × 20, 570 km, 70° | 3.7%, 82.6 ms | 40.1%, 75.5 ms | 37.7%, 68.9 ms | 40.0%, 11.2 ms |
| 12 × 49, 1200 km, 87.9° | 0.1%, 12.7 ms | 100%, 3.2 ms | 100%, 6.5 ms | 100%, 6.5 ms |

Chain stays. The other two came in 4dcaca6 and went in b19cd82. The linear column is from 4dcaca6.

I expected chains to win outright, and at first they lost to nearest on two shells. Adding up milliseconds prefers one
hop of 6.5 ms to two of 3.2, and with a flat penalty for "far" it cared little whether far was 9 ms or 40. The promise is
a percentile of single pauses, so the price has to be convex. It is now cubic: with a square, a session's taste could
still make it skip a host of a ring for a 7.2 ms hop. On the reference shell nearest is almost as good as a chain; the
chain earns its keep on sparse shells, where nearest walks into dead ends.

Now:

| Shell | Under 8 ms | Pause p95 | Standby in range / offered | Bases per hop |
|---|---|---|---|---|
| reference | 100.0% | 3.1 ms | 99.94% / 100% | 1.73 |
| 72 × 22 | 92.0% | 21.5 ms | 100% / 100% | 1.99 |
| 34 × 34 | 99.6% | 7.5 ms | 100% / 100% | 2.00 |
| 36 × 20 | 42.8% | 24.3 ms | 99.87% / 99.88% | 1.95 |
| 12 × 49 | 99.8% | 3.1 ms | 99.98% / 100% | 1.14 |

No rule tried keeps the 10 ms promise on the two shells with about twenty hosts to a plane, and `statite plan` says so.
The pause can be three times the hop there, since a far successor also commits through a far voter. [Forwarders](far-handovers.md) have since changed that.

## The links, not the hosts, ran out first

With 600 sessions the first plan failed although every hop was short. It showed once the forecast shared each link among
the bases that cross it. Sessions had a random taste in *hosts*, which averages out along a chain, so chains merged onto
the cheapest planes. And the third member was nearly free however far it was, so logs and bases to the far side of the
mesh funnelled through a few links. Ranges are over three 15-minute stretches of the reference sky, with no host limits:

| | Source in range | Standby | Most sources on a host | Logs on the busiest link, of 2,500 Mbit/s |
|---|---|---|---|---|
| First version | 94.4 to 97.0% | 86.7 to 89.0% | 125 to 133 | 2,206 to 2,370 |
| Distance to each member priced | 99.4 to 99.8% | 97.2 to 98.1% | 132 to 155 | 1,676 to 1,886 |
| Also a lasting taste in planes | 100% | 100% | 65 to 74 | 1,121 to 1,164 |
| Now, with more taste at creation | 100% | 99.9% | 57 to 61 | 1,066 to 1,094 |

Spreading fences over 80 s instead of 40 did not clearly relieve the links and raised the pause from 3.0 to 3.6 ms. Seeding
90 s early instead of 60 cost about 6% more bases and 5% more memory, and no successor had been late without it.

Unlimited, the busiest host holds 140 to 152 copies. A limit of 109 (27 GiB) leaves 99.8% of hops under 8 ms. At 80 that
falls to 96% and the pause p95 to 11 ms, so the fleet needs hosts that hold about a hundred copies.

## One base per handover, or three planes: not both

The shortest hops are within a plane, so the natural crew (last source, source, successor) is all in one, and one fault
could take every disk. Keeping one member outside is most of why a hop costs 1.7 bases and not 1. Keeping all three apart
cannot go far, because a successor in the same plane is a member for half of each stay:

| Reference shell | Two in a plane | Three | Bases per hop | Under 8 ms |
|---|---|---|---|---|
| Default | 95% of the time | 0.0% | 1.73 | 100% |
| `spread_planes` | 58% | 0.0% | 1.94 | 100% |
| A price of 15 instead of 9 (tried on an earlier version) | 17% | 0.0% | 2.47 | 92.9%, pause p95 14.3 ms |

The pause comes first, so the last row was dropped and the choice between the others is a setting.

## Mistakes

- Advice keeps no state, and a standby's base was due "30 s from now". Asked four times a second, that deadline receded
  for ever, and a standby was in range 35% of the time. Deadlines are now instants that follow from the ephemeris.
- Pricing distance made the crew drop a far standby seconds before needing it again. A member now pays half of what a
  newcomer does, and a lapse in cover before the fence costs what replacing it will. The same change took the standby's
  share on the reference shell from 99.99% to 99.94%; raising the price of having none did not bring it back.

## What it costs

On a busy machine, under the reference sky: 0.6 ms and 90 KiB to build, 8 ms for a site's timetable once in five minutes,
11 µs for advice. Timetables for all 40 sites take under 5 MiB.

## A change that was not kept

The audit saw a seeded successor lose its seat just before it became mandatory, and be invited straight back. Holding a seated successor's place for 20 s longer looked like
the cure, but `statite plan` then needed more bases and not fewer: 223 against 218 for the farm, and 7,727 against 7,699 for the fleet.

## The rules in brief

The costs are in [`cost.rs`](../crates/sky/src/placement/cost.rs). Under a fast sky each margin has a minimum in real seconds, in [`timing.rs`](../crates/sky/src/placement/timing.rs).

- **The successor** starts the cheapest chain of handovers over the next 15 to 20 minutes. Long hops, stays under a
  minute, short overlaps and gaps all add to the cost. Each session also has its own pseudo-random preference among planes, which spreads the load.
- **The fence** falls in the 40 s that end 8 s before the source sets, at an instant that differs by session.
- **The crew** gains the successor a minute before the fence. The two voters besides the source must also provide a near voter and a
  standby in range. Keeping a member needs no new base, so the crew changes only when one of these would be missing.
- **Links** add to the cost too, by the share of the remaining time that a base would need, queued behind those that other sessions have [booked](../docs/protocol.md#sharing-links).
  A base starts early enough to have twice the time that it needs. Across low-capacity links, the successor's own standby gets its base from the successor before the fence.
  If the links are full the fence is brought forward, since the log then crosses in the other direction.
- **A new session** starts on the host that is the source of the least state, among those that placement rates well.
- **The donor** of a base is the member whose route to the new member takes the least link time. The source is the donor only
  if that avoids one low-capacity link or three fast ones, or if no projection is hot.
- **Planes.** One member is kept outside the plane of the other two, so that a disk outlives the loss of a plane. The
  other two usually share one, because neighbours in a plane make the shortest hops. Losing that plane stops the session
  until it is back, and if its disks are gone, so is what only they held. `spread_planes` accepts more bases and longer hops to put about half of crews in three planes, where 7% are by default.
- **A source that must leave** goes to a member in range if its clients are waiting. If it can still serve, as in a
  drain, it seeds a near host first. Across a gap it goes to the next host to rise.
