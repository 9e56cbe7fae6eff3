# The host's tick

After [whole ticks](whole-ticks.md), a host with 18 sources still had a saturated live thread, and a plane pass still had too few cores.
**A busy source now takes two of its clients' ticks together. That saves 7 to 12%, and shortens the tail. Half the cost is still missed.**

Unless said otherwise, each row is one run on 32 quiet cores, with a sky twice as fast and eight to ten handovers. Times are in ms.

## What wakes a host

This was worked out from the code, and not measured, for a host with 50 sessions of 200 inputs a second.

| Cause | Times a second | Shared by its sessions before |
|---|---|---|
| Clients' inputs, their turns, two acknowledgements and two stations' answers | About 1,000 each | Yes |
| Raft's ticks, on every member | 2,000 | Only when a late round joined them |
| Heartbeats and directives, and the answers to each | 1,000 of each kind for each follower | No |
| Gathered appends, replays and hellos | 200, 100 and 10 | Yes |

A profile of a source with 12 such sessions, on five cores of a busy machine, was flat. No function of ours had over 1.2%.

| Polling sessions | Sending packets | Handling events | Receiving packets | Turns |
|---|---|---|---|---|
| 26% | 14% | 12% | 10% | 9% |

## Two ticks together

While rounds take over half of the live thread's time, clients' inputs are held for 1.2 ms (`live/held_inputs.rs`). That ends below a fifth. To the protocol it is only a slower link.
Nothing is held from 300 ms before a planned fence until 100 ms after it. The two rows of each pair are the same build, `6b8ec0af`, which also had the next section's first two changes.

| | Held | Hosts, stations, µs an input | Median above the floor | Control p95 | Pause p50, worst |
|---|---|---|---|---|---|
| `cost.toml` | No | 72, 19.5 | 5.07 | 12.2 | 7.8, 12.7 |
| | Yes | 64, 17.8 | 5.45 | 6.9 | 3.9, 7.8 |
| `farm.toml` | No | 117, 20 | 5.0 | 8.2 | 10.0, 14.4 |
| | Yes | 109, 18 | 5.95 | 6.6 | 5.0, 7.2 |
| `half-pass.toml`, 80 s | No | 270, 59 | 7.1 | 12 | 10, and 64 at p95 |
| | Yes | 265, 59 | 7.9 | 13 | 14, and 52 at p95 |

The lab's relay was late in the first row and the last two, so those tails are partly its own. The farm's latency at p99 was 21.8 either way.

**The price is 0.4 to 1.0 ms of the median.** The pause is measured against the median, and inputs near a fence are not held. So that much of the shorter pause is no gain for any input.
Holding them too would make the figures comparable, and make the slowest inputs slower.

| Other option | Result |
|---|---|
| A clients' tick of 2 ms | The farm went from 119 to 107 µs and from 5.9 to 5.6 ms, while the lab took three cores fewer. It would delay the clients of idle hosts too |
| At least 400 µs between rounds | 113 µs, and 0.7 ms more from the fence to the takeover |
| Releasing the inputs as the second tick arrives, and not on a timer | Not built. With two stations, the later one's inputs would begin each hold, and every tick would be delayed and still go by itself |

## Three changes to the protocol

1. **Ticks fall on multiples of 5 ms** (`dea9d8c4`), so heartbeats, directives and their answers share wake-ups and packets. One tick for all of a host's sessions was not built: its round would delay their inputs.
2. **[Bare marks](marks-on-the-way.md#bare-marks) are back** (`480f9bcf`). While a station releases, only a source's ticks send notes that are answered. Released messages wait in a queue of their own, which no poll looks through.
3. **A successor opens its pipeline once its copy is at the fence,** as [tried before](unreleased/what-a-pause-is-made-of.md). It no longer waits a round for its term's empty entry.

They were timed only together, against `f4916833`, on a noisy machine. Both builds hold inputs.

| | Stolen, s | Hosts, stations, µs an input | Median above the floor | Control p95 | Pause p50, worst |
|---|---|---|---|---|---|
| `farm.toml` without | 24, 25 | 97.9, 16.9; 97.7, 16.6 | 6.2; 6.8 | 11.8; 12.4 | 6.3, 12.6; 6.8, 8.4 |
| With | 36, 3 | 96.7, 14.4; 91.6, 16.7 | 6.8; 5.4 | 15.0; 10.1 | 4.7, 9.7; 5.1, 29.9 |
| `half-pass.toml` without | 1 | 231, 54 | 6.7 | 7.0 | 5.7, 13 |
| With | 20 | 238, 51 | 7.5 | 8.9 | 6.2, 32 |

- **The hosts' cost did not change beyond noise,** and the tail is undecided. The pauses of 29.9 and 32 ms were not traced.
- The farm's median pause was 1.6 ms shorter in both pairs. From the fence to the takeover took 4.4 ms in place of 4.7, and 5.0 in place of 6.3 at p90. Which change did that is not known.
- Notes add 7% to the farm's bytes on the ground links, where they added 13%, and 17% in place of 29% in the half pass. That is the second change's doing.

The price of bare marks is up to 25 ms more, once, when a station dies or stops releasing. They have no model of their own. A station treats one as the model's [early note](modelling-vouches.md), but for an entry that is already committed.
A reader found that a mark skipped the test of which stations its source knows. So a change to a record's stations now stops marks until the next note.

Of 3,000 fresh seeds, none broke a rule of safety. One had a refusal, and has one on the earlier build too. The seed that failed with the first bare marks now passes, but its timing has changed, so that proves nothing.

## How far each stage is from its limit

| Stage | Now | Limit | What would close the gap |
|---|---|---|---|
| Live threads on `cost.toml`, µs an input | 30, from 42, with [packets of our own](own-packets.md) | About 18: 4 an input and 650 a tick, at two sites | Fewer cache lines for each entry, or a core that never sleeps |
| Live threads on `half-pass.toml` | 175 | About 55, counted in the same way at four sites | Fewer rounds. `plane-pass.toml`, which has no time to spare, pays 50 |
| The app, on three copies of the farm | 47 before [its own changes](the-apps-half.md) | The same | A third voter without a live copy |
| From the fence to the takeover | 4.4 | The hop, 3.6 | Leading before the last sync has ended, which needs the model first |

## Wrong guesses

- **That sessions' own timers were the key to the plane pass.** By the count above they are many of the wake-ups. But sharing them saved nothing that these runs could show.
- **That half as many entries would halve the live thread's time.** On `cost.toml` it went from 95% to 84%. A session of 200 inputs a second has no two inputs to join, and acknowledgements, syncs and timers still each start a round.

## Left alone

- An idle session still ticks 40 times a second on each member. Only parking would make it free.
- Inputs still poll their session in full. Running only its turns would save about 4% of a source's live thread, by the profile, and would need the streams' timers in the short path.
- Two sources at one site hold inputs on their own phases, so their followers may sync for each separately.
- A round's notices are now logged after its packets have left. That was not timed by itself.
