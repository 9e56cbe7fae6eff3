# Fitting the lease and the election timeout to the crew

## The problem

A killed source stopped its session for about 470 ms, although the standby was hot and 3.6 ms away. Nearly all of that was a lease of 350 ms and the election timeout behind it, which were sized for the longest hop in the sky.
[protocol.md](../docs/protocol.md#abrupt-loss) has the rules that replaced them.
They were first built in `b38d524f`, which [was never released](unreleased/README.md). What follows describes that commit, up to [the port](#the-port).

## What the model found

The lease's model had three members and one length. It now has two lengths, and the swap of a voter through a joint crew, with or without a fence.

| Rule | Without it |
|---|---|
| A promise is never shortened | A new leader's short request wipes out the promise that covers the old leader's long lease |
| A lease has the length that the follower answered | A leader lengthens its lease on the strength of an old answer |
| A winner waits for all of a promise, whatever it asks for itself | It emits within the old lease |
| **A vote carries the voter's wait as well as its promise** | A fence releases its successor's promise, and leaves only a wait. The successor then votes for a newcomer, which has made only short promises. That takes 12 steps and four terms |
| The crew does not change while the leader waits | The one member that knows of the old lease is left out of the next majority |

The fixed lease had only the last of these. The others matter only once lengths differ.

Every property holds in 772,063 states with one crew, five terms and lengths of 1 and 3 ticks. With a swap and three terms it holds in 10,633,438, and the test searches the 3,354,519 in which only the first term's promises are long.
Four terms with a swap were not searched to the end: finding the fourth rule took 19 million states. Stepwise elections with a swap did not finish in 45 s, so there an election is one step.

## The first try

Its stamp was the end of the lease, it asked for 25 ms plus four times the longest wait, and followers stood on ticks of 25 ms. That gave 0.16 s at the median and 0.21 s at worst, and 2 of 3,000 seeds missed the 2 s. It never landed.
It did not tell a gap between inputs from a slow round trip, and it forgot a stall within seconds.

## What each part gains

| Part | By itself | How known |
|---|---|---|
| A fitted timeout | 470 to 160 ms | The first try, on real processes |
| A floor of 40 ms, a deadline in place of ticks, and a promise that ends with the first commit and not before the election | About 55 ms | Arithmetic |
| The candidate asks clients for their inputs | About 15 ms: the way to the ground and back, and a commit | Arithmetic. With the row above, 160 to 90 ms was measured |
| A voter that refuses the standby for a shorter log stands at once | 100 ms or more, when that happens | A story |
| A leader without answers marks its messages | A deaf source costs under 170 ms, where the timeouts alone came to 825 | A story |
| A deposed source's copy is mended by a delta sync | Hot within 200 ms of coming back, where it loaded its base and replayed all the log since | A story |
| The lease stretches to 910 ms | A crew with round trips of 600 ms holds no election. Before, 200 saturated sessions held 6,650 in 150 s | A story; the 6,650 on real processes |

The follower echoes the timeout with the stamp, so the lease rests on nothing that the leader remembers. That is the model's second rule.

## Measured

One shortened run each at `a98d0a32`, on 32 quiet cores. The old build was not run beside them.

| Scenario | Sources lost | Resumption, median | Worst | Lost only a follower, worst | Other elections |
|---|---|---|---|---|---|
| `source-loss.toml`, 110 s | 23 | 0.09 s | 0.09 s | 0.02 s | 0 |
| `dense.toml`, 55 s | 18 | 0.11 s | 0.15 s | 0.03 s | 0 |
| `lossy.toml`, 75 s | | | | | 0 |
| `farm.toml`, 140 s with a power cut | | | | | 0, beside one for each recovery |

Those are 2.5 session-hours without a false alarm, of which 0.3 were on lossy links. That is too little to prove a rate under one an hour, since one stall deposes all of a host's sources.
`dense.toml` misses the target of 100 ms at the median. Its latency was 285 ms above the floor at p99 with no fault, so its hosts were short of time. How that divides between longer timeouts and replay was not traced.

Later, with debug builds on a machine that was several times overloaded, and states of 64 MiB:

- `faults.toml` with 3 sessions kept every safety promise through its 46 faults. One client was refused by a partition 3 s after it had reopened from a power cut, with its backlog still waiting ([T7](bugs/t7-refused-without-cause.md)).
- `crossing-faults.toml` with 2 sessions passed, with no refusal and no election.
- A lab test with two sessions and separate stations once had a refusal, at a load of over 200 on 20 cores. It passed in later runs, and was not traced.

52,000 fresh seeds at `c3e4d839` broke no safety promise. For them every clock ran at 0.976 or 1.025, where the simulator's own differ by at most 4%.
Three missed a limit on service. In 73218628 the voter that was being removed won, which is a known cause of [T5](bugs/t5-failing-seeds.md). In 73210369 a voter died 0.6 s before a fence. 73319283 was not traced.

## Where the time goes

For hops of 3.6 ms and 2.8 ms to the ground. The stages are arithmetic, and the two totals were measured.

| Stage | ms | The least possible |
|---|---|---|
| The last message arrives | 3.6 | 3.6 |
| Silence: 40 ms, twice a gap of 1 to 3 ms, and a sixteenth | 45 to 49 | The longest stall that must not cause an election. In this run that was 15 |
| Pre-vote | 7.2 | 0, if one deaf follower may depose a source |
| Vote | 7.2 | 3.6, if voters send it unasked |
| The first commit, with its sync | 8.5 | 7.2 |
| To the ground | 2.8 | 2.8 |
| **The first output** | **74 to 78; measured as gaps of 73 to 81** | 32 |
| Running and committing the inputs up to the first that was due after the kill | About 10 | 0 |
| **Resumption** | **90** | 32 |

So over half is the floor of 40 ms. It is a guess at the stalls of a quiet machine, where long runs have shown pauses of 42 ms. Removing the pre-vote would gain nothing, since a source that wakes during it keeps its session.
The backlog needs no pacing of its own. It is about 70 KB for each session, and the worst input waited only 1 to 3 ms longer than the gap in `source-loss.toml`, and up to 16 ms in `dense.toml`.

## What went wrong

- **A source could stretch its own timeout.** One that stuttered asked for 400 ms, was never deposed, and was too swamped to hand over. Its own stalls now count for 150 ms, unless the other voters stall too.
  Letting each follower stretch by its own stalls was rejected: one that had stuttered would hold up a healthy election.
- **A winner capped a voter's promise at the old 375 ms** after promises had grown. A story saw two emitters before that landed, and the simulator's usual seeds did not.
- **A quick election hid the fault** from a client with a backlog. The winner reports the loss, and so must the voter that it may hand over to at once.
- **A cold follower won** against a source that had only blinked, and clients were refused for 4.8 s (T424). A short timeout now needs a voter that could serve.
- **Late messages split votes.** An overtaken append ended a pre-vote (T421). A source that came back between the pre-vote and the vote won the third voter back, and was deposed all the same.
- **Seven stories** reached their starting point by the old timeouts. They now stall every host first.

## Left alone

- Whether a source should run no turns while it gets no answers, so that its copy never strays. A batch that is under way at the stall would stray anyway, and the delta sync covers both.
- A split vote still costs 250 to 500 ms, since a candidate does not know how far the other voters are.
- A fence's promise was 375 ms, so a successor that died at once cost as much as before. [It is now fitted too](the-slowest-failovers.md).
- An idle session fails over in about 0.2 s, by arithmetic. Less would take more heartbeats.
- `failover_s` also counts a client's absence during which the session moved, so `faults.toml` reports 70 s.
- `Peak` in `member/timeouts.rs` and `RecentMax` in `delays.rs` are two ways to remember a recent maximum.

## The port

The timeouts, the elections and the candidate's request for inputs came over unchanged. Three things had changed around them.

| Since then | With a lease of 58 ms | What was done |
|---|---|---|
| A message waits at the source until both stations have noted it | A lapse dropped all that was held, and clients had to ask again | They are kept while a lease of the longest kind would still run. They leave only under a real one |
| No byte of a call leaves after its lease | A new connection with TLS takes longer than the lease | The host is told of renewals, up to the 350 ms that a call always had |
| Routine events do not poll a steady source | The answer that renews a lapsed lease may commit nothing, so outputs waited for the next tick | A source without its lease is not steady |

`b38d524f` also sent no note until earlier leases were over. No rule here needs that, and it would put the note's round trip after the wait, so it was left out.

**Clocks.** The lease's model runs in true time and delivers at once, so it says nothing of drift. `drift.rs` has one lease of two lengths, delayed requests and answers, and three clocks that each count 20 or 21 in a tick.
It holds in 4,818 states. Each of six rules has a counterexample. One is new: the margin must be a share of the length, and the fixed 25 ms of before would not have covered a lease of 910 ms.
From seed 40,000,000,000 the simulator draws clocks at both ends of the 5%. Earlier seeds keep their draws.

**In a story,** with hops of 4 ms, the worst input waits 110 ms where the usual one waits about 25. The first note adds a round trip to the ground, which `b38d524f` saved by a way of noting that was [unsafe](bugs/r901-one-station-hides-a-rollback.md).

**With real processes,** one run of `source-loss.toml` for 110 s on 32 quiet cores, at `f4916833`: resumption took 0.10 s at the median and **0.47 s at worst, which misses the target of 0.25.** No client was refused.
The worst was not traced. It is what the default timeout gives, so the suspects are a source that died within 50 ms of a fence, and a crew with no other copy near the log's end. The lab's relay dropped 108 packets in that run.
A plane pass that was short of cores held about 25 elections among 200 sessions in 100 s, and refused nobody. `1795fee3` had collapsed there. False alarms on a quiet farm and on lossy links were not counted again.

**Fresh seeds** from 44,000,000,000, with clocks that differ by 5% in all but the first 600: none of 8,700 broke a promise of safety, and 1,200 of those were harsh. Five missed a limit on service.
44000000071 was still loading after a power cut, 44000020919 had a crew with hops of 80 ms, and 44000030794 stopped for a voter's objection. 44000020008 and 44000030409 were not traced.

**Not ported: mending a deposed source's copy by a delta sync.** A source that is deposed alive drops its copy if that ran turns which the log lacks, and builds another from its own base.
The mend keeps a copy whose state is at no position of the log, and a delta sync that fails hands such a state back as ready. Here a change of crew can also be logged ahead of a running batch. That was not shown to be safe, and false alarms are rare.

**Tests that changed.** Seven stories hold messages back for longer than a fitted timeout, and now begin by stalling every host. T5's story with hops of 110 ms was expected to fail, and passes.
Every seed's timing is drawn anew. Fixed seed 274 then met [T1635](bugs/t1635-one-wrong-follower-stops-a-session.md), which has nothing to do with timeouts: a flipped bit, in a voter whose two witnesses had one donor.

**Left alone.** A client backdates an outage by at most 400 ms, which covered the longest lease. With round trips of over 267 ms the lease is now longer, so a client that was behind can report its refusal up to 0.5 s late.
