# Slow hosts, and too few processors

A source learns how fast a host is from a short trial, before it sends a base. A host that has too little processor time declines new sessions, then pauses followers,
and refuses clients only once it has measured that its sources fall behind.

[The rules](../docs/protocol.md#processor-time) are in the protocol. Figures are from [dry runs](../docs/dry-run.md) unless they say otherwise, so they count bytes, bases and refusals, and no latency.

## Trials

**The problem.** A source found out that a host was too slow by seeding it and watching it fall behind. It forgot after 20 s, and told no other session.

| [`slow-sky.toml`](../scenarios/slow-sky.toml), seeds 1, 2, 3 | Bases | To a host that was too slow | Hosts passed over | Bulk GB | Longest wait of an input, s |
|---|---|---|---|---|---|
| Seed it and see (the same code, with the trials' results hidden from placement) | 197, 252, 166 | 31, 59, 4 | 39, 74, 10 | 40.6, 52.7, 34.0 | 1.16, 2.48, 2.28 |
| **Trials** | 162, 166, 160 | 0 | 0 | 33.8, 34.8, 32.5 | 0.04 |

Neither had a refusal. Two other ways were not built. A speed in each host's configuration would be wrong whenever a host is throttled. A trial of the session's own app needs its state, which is the very cost to avoid.
The fixed module can mislead, since apps do not all suffer alike from a code generator. So a host that has run an app reports how far off the trial was. In a dry run the trial is exact, which flatters the second row.

### Catching up on a host with little to spare

The same runs showed copies that took longer than promise 13's 4 s to be hot.

| | Slowest catch-up, s | Leaps |
|---|---|---|
| At first | 7.4, 9.5, 17.3 | 72, 78, 39 |
| After a leap that gained nothing, replay unless that takes over 2.5 s | 7.4, 9.5, 17.4 | 71, 68, 34 |
| **Also: a link counts as thin after a base of 13 s, not 8; on any other, leap whenever replay takes over 2.5 s** | 3.4, 3.7, 3.9 | 91, 97, 45 |

A host with a tenth of its time to spare had leapt five times, the last three to the same place. I took that for the cause, and mending it brought those copies from 4.7 to 4.0 s. But the slowest had not leapt at all: their bases
were slow because they were early and paced, and that was taken for a thin link. The last row costs 1 to 2% more bulk bytes, and changed no refusal below a load of 1 in 24 drawn scenarios.

## Shedding

**The problem.** A host ran every copy that it had. Short of time, all of them fell behind together, each source passed over its followers as too slow, and seeded others that were no better off.

| [`overload.toml`](../scenarios/overload.toml), seed 1, the whole run | State kept in service in the spell | Waited over 2 s and not refused | Bases | To a host that was too slow | Leaps | Bulk GB |
|---|---|---|---|---|---|---|
| No shedding (`5eb08ff`) | 54%, counting those that only waited | 38 sessions | 3,222 | 1,927 | 2,016 | 124 |
| **Pause followers, then sources** | 67% | 0 | 843 | 46 | 64 | 39 |

Seeds 2 and 3 keep 66% and 75%, where 45% is asked. Every refused session reopens 3 s after the next plane rises. The commits between the two rows also changed how links are shared.

| Question | Chosen | Why not otherwise |
|---|---|---|
| What to measure | How long copies' jobs wait, and whether they get the time that they need | How busy a host looks says little, since its live thread stops idling long before it is full. An estimate alone may keep a copy from starting, and never stops a source |
| How to shed | Pause the copy, and keep its log, base and vote | Leaving the crew costs a base to come back, and can leave a session with too few disks |
| Which first | Followers, then standbys, then the sources that need the most time for the least state | The promise counts state. Every host ranks alike, so they give up the same sessions, and a stopped source frees its followers' hosts too |
| How soon | After 0.75 s if the host's own cores are too few, and 4 s if other work has taken them | With 0.75 s for both, a busy second on a shared machine could cost standbys, and the next one clients. This is reasoned, and was not measured |

### What failed

- **Refusing for a source that is too slow by itself.** It was built, and removed in "Let a source that is merely too slow go on pushing back". It freed time for nobody, and
  seed 7469738 of the simulator was still refused 40 s after its last fault, with a capable host in range.
- **Room counted only in cores.** A host that was full of cheap sessions reported none, so a large session was refused while small ones ran. Now it also reports the successor that it would pause first. In
  the 13 sessions of `dryrun/tests/overload.rs`, the state kept went from 59% to 79% with seed 1, and stayed at 82% with five others.
- **Two paused hosts** handed one session back and forth 22 times in a second. Each could take over, since a paused copy catches up once its source has stopped.
- **The refusal overtook the last outputs.** Only a real run showed it, of 50 small sessions with the same spell: 16 of the 18 that were refused then got what was still in flight, which reads as reopening
  followed by 43 s of silence. The refusal now waits for those. The same run then kept promise 16, with 76% of the state in service. The machine was far too busy for its latencies to mean anything.

### What it does not do

A session is shed whole, and there are no priorities but state for time. A source whose follower is paused has no standby, so a fault in an overload costs a leap as well as an election.
Hosts that share a machine each count its idle cores as their own, and may restart copies together.
