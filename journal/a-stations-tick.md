# A station's tick

Stations cost 18 µs an input on the farm, against a target of 9. With 150 sessions on real machines the control rose from 35 to 92 ms when they came.
**One thread now reads, syncs and vouches once a tick, and the farm's stations cost 10 µs.** Nothing here has been run on real machines.

## Why the control rose

Ten ground machines of [that run](where-the-time-goes-at-full-size.md), all but the first, each logged their worst latency in every 10 s. The median of those was 58 to 148 ms, by machine.

| It goes with the machine's | Range | Correlation |
|---|---|---|
| Idle time | 19 to 32% | -0.83 |
| Stations' threads that wait for a core | 1.5 to 5.6 | 0.80 |
| Disk writes a second | 8,500 to 20,000 | 0.01 |
| Stolen time | 0 to 12% | -0.11 |

So the ground was short of cores, and its busy disks were a symptom. Ten machines are few, and this is no experiment.

The cause is that **a station's cost was set by the machine, and hardly by its load.** It woke for every packet, and began a sync as soon as the last had ended. Three sessions cost it 12 to 16% of a core, and twelve 18%.
A ground machine had about seven stations, each with three such threads. The scheduler gives every thread a fair share, so together they took 1.5 cores, while the relay and the load waited beside them.

## The design

| | Before | Now |
|---|---|---|
| From a mark to its output | The dish, the syncer, the other station's link, the headsets | The dish, the headsets |
| A busy station is woken by | Each packet, write, sync and vouch | Its tick, and its sync |
| Under the witness's lock | Decisions, `pwrite`, and waking the syncer | Decisions |
| A sync begins | As soon as the last has ended | Every 1 ms, or up to 4 where cores are short |

- **Packets that come during a sync can only wait for the next,** so the thread that syncs also reads. A second takes over if a sync is slow, since pings, operators and forwarded messages must not wait for a disk. That also fixes [T2620](bugs/t2620-hung-write-stops-a-stations-headsets.md).
- **A vouch matters only to a held message,** so the thread that holds one reads the link itself. If another thread has the link, it does not wait for that.
- **Ticks follow the wall clock,** half a tick after the clients'. A message waits for the later of two stations, and in step those wait only once.
- **A source that waits for answers gets them without the tick.** Two notes within 5 ms show that, and so does a ping.
- **A headsets' loop keeps to one cell,** but for the first. With 65 headsets in four cells, 8 pairs of a loop and a cell exchange packets in each tick, where up to 20 did.

## Each change

On a quiet machine of 32 cores, one pair each, with the one thread and the tick:

| | Stations, µs an input | Median above the floor, ms | Control p95 | Pause p50, p95 |
|---|---|---|---|---|
| Farm, 60 s, sky twice as fast | 19.0, then **10.0** | 4.12, then 4.00 | 5.6, then 4.8 | 4.6, 5.8, then 4.6, 6.0 |
| `full-station.toml`, 25 s | 14.4, then 12.6 | 6.19, then 5.87 | 15.5, then 15.7 | No handover |

The rest is from a machine that others were using, where counts and costs are steadier than times.

| Change | Load | Gain | Cost |
|---|---|---|---|
| One thread, with no tick | Three sites of three sessions | 27.2 µs to 23.7 | |
| A tick of 1 ms | The same | 23.7 to 19.9 | |
| The same, switched within one run | The farm | A quarter of the stations' time | A message is held 77 µs longer on average |
| Loops by cell | 65 headsets | A sixth of all UDP sends, and 6.5 to 6.1 µs in the loops | Up to one more thread for each cell |
| The ping at a fence | | Not measured. By counting, 0.3 ms of the pause | Two packets and their answers |
| Longer ticks where cores are short | See below | A quarter to a half of the stations' time | A message waits up to 3 ms more there |

**Starved ground.** Ten stations with 15 sessions, their load, the checkers and the relay were confined to one or two cores, and the hosts had ten others. These are alternating runs of 10 s.

| Cores | Stations, µs an input, with a fixed tick and a longer one | Control p95, ms |
|---|---|---|
| 1 | 5.9 and 4.6; 5.9 and 3.8 | 113 and 44; 131 and 22 |
| 2 | 9.5 and 5.1; 11.0 and 4.7 | 20 and 15; 32 and 8 |

The rule has since been narrowed to stations that wait for 4% of their time, which these did by far.
On one core the old design's control was 897, 1,540 and 279, beside 325, 178 and 97 with the fixed tick. **But one build, run against itself by mistake, gave 93, 616, 71 and 779.** So trust the costs, and take the controls only as a direction.

## One station's ceiling

In shares of a core on the shared machine. The quiet one is 1.5 to 2.4 times dearer.

| | Before | Now |
|---|---|---|
| Noting 3, 12 and 65 busy sessions | 0.16, 0.18, 0.48 in three threads | 0.12, 0.125, 0.25 in one |
| A reference headset on a WebSocket | 0.022 | 0.024 |
| On one core, with 36 and 52 headsets: control p95, ms | 22, 23 | 12, 12 |

So one core carries 52 headsets, which is 208,000 inputs a second. At 72 both builds fell seconds behind, on a machine that was itself full.
With more cores, headsets take a thread for every 16, and the limit is the thread that notes. By extrapolation that is full at 300 to 400 sessions. It could not be loaded so far.

### Whose is a full station's tail

On the quiet machine `full-station.toml` had a p99 of 15 to 17 ms above the floor with no move. Probes in the station timed each part, on the shared machine, where the floor is 12.8 ms. These are p99 in ms, as the median of ten seconds.

| Run | The headset's latency | From the station's read to its acknowledgement | Of that: unread in its socket | Held for a vouch | Its tick is late by |
|---|---|---|---|---|---|
| On disk, nothing stolen | 20.8 | 19.8 | 1.3 | 1.5 | 0.5 |
| In memory, twice | 19.5, 21.5 | 18.7, 20.2 | 0.9, 1.3 | 0.7, 1.1 | 0.5, 0.7 |
| On disk, 3 s stolen | 23.7 | 22.3 | 2.3 | 2.4 | 1.0 |
| The same, with loops waiting for 1.9 cores | 60.6 | 53.2 | 12.1 | 6.8 | 5.5 |

**That tail did not come back while there were cores:** p99 was 7 to 9 above the floor. About 1 ms of it is the load's and the WebSocket's, at most 3 the station's, and the rest that of the hosts and the relay, which these probes do not tell apart.
When cores ran short, every part grew together. The quiet machine's threads are dearer and it had 26 cores busy, so that is the likely cause there, but it was not probed.

## The fence

Must a successor's first outputs wait for a sync? Probes showed that they do, for 0.3 to 0.9 ms. The next ones, which carry the inputs that were forwarded, mostly wait for nothing, since early notes cover them.
By the gaps between the two, the first hold the slowest input of a handover. So that wait is in the pause.

Their rank is the fence's, and no mark for it can leave before the successor has the entries, which is when it emits. To avoid the wait it would first emit up to its own last early note, and then the rest.
That needs a ledger that stops short of what the term has inherited, and a mark below the term's first. **It was not built.** The gain is about 0.5 ms, and both are rules of safety.

## What lost, and wrong guesses

- **An interval that follows the clients' waiting** was built and taken out. Stations told each other how many messages had waited, and spaced their syncs by up to 2 ms while under one in eight had.
  I had expected nearly every mark to come early. In fact 15 to 45% of the farm's messages wait at any interval, so it stayed near zero.
- **A fixed 1.5 or 2 ms** saved 38 and 46%, where 1 ms saves 25. It held messages 210 and 300 µs longer on average, and the worst of a second is what the pause counts.
- **No tick for 50 ms after two close notes.** Every effect makes such a pair, so a farm's station was often without its tick. It is now 10 ms.
- **That version 7 had made stations dearer.** An answer is measured twice before it is encoded, but all encoding in the thread that notes is 0.5% of a full station. The recording of calls was not timed. By reading, a session that keeps calling has one whole record written in each round trip to the ground, in a sync that is due anyway.

## Left alone

- Half of what is left is the sync, with its two pages and a flush. [The header must stay](requests-of-a-sync.md).
- A source sends each commit's mark although a follower usually has. Leaving it out would save about a fifth of the ground's packets where a process has few sessions. It would cost up to 25 ms, once, when early notes stop.
- Offers wait for the next append, and a session with under four entries uncommitted makes none, which is the likely reason that so many messages wait. If the source sent its offer to the stations, they could join it with the follower's sync themselves, for every session.
- The headsets' loops are three quarters of a full station, and nearly half of that is the kernel's, mostly TCP.
- The ping shuffled the simulator's seeds, and in one build between two merges seed 46000000030 of `mixed_builds` failed. A raised session relayed its facts through a host in range that still ran version 6, and could not read them. That has since been fixed, in `Stations::send`.
