*This is about commit `b38d524f`, which [was never released](README.md).*

# Parking idle sessions

The manual says what was built. `benches/parking/run.py` repeats the measurements.
All are of real processes from the optimised debug build, on twelve cores of a machine that was busy with other work.

| Target | Result |
|---|---|
| Under 1% of an idle session's link bytes | Met: 0.2% at 2 MiB, and 0.01% at 256 MiB |
| Under 1% of its processor time | **Missed with few sessions:** 1.6% with 30 on twelve hosts. It is 0.5% with 300, against the cost of one of 30 idle ones |
| 256 MiB serves within 5 s, after half an orbit and a lost disk | Met in twelve runs of twelve: 3.1 to 4.8 s. The half orbit is one emulated link |

## What a far host can reach

In a constellation, every other host of its shell, and through those the stations. A client reaches only hosts in range, so one of those must find the crew for it.
In a drawn sky a host is out of reach from 300 s after it sets. So the sky says for how long a crew may stay, and the session wakes in time to leave it.

## In orbit, or at the stations

Keeping sessions at the stations was not built. Its two trips were measured with the nearest thing that exists, `close --save` and `restore` (`run.py ground`).

| 256 MiB that do not compress | In orbit | On the ground |
|---|---|---|
| To park | Each voter saves a base. None crosses a link | 2.3 to 2.4 s for one copy |
| To serve again | 3.5 s from the far side, and 2.5 s from 20 ms away | 3.9, 4.0 and 4.8 s, and 20 s while the machine stalled |
| The least that the links allow (computed) | 1.1 s, and the round trips | 1.1 s |
| Copies | Three hosts | Two stations at one site |
| New rules for consensus and recovery | None | A crew must end and another begin, exactly once |

So the times do not decide it, and a design made for the ground would probably wake sooner than this one. The last two rows decide.

A third design was only thought through: members seal themselves, and waking is a recovery. It would wait for the stations and for 2 s of objections, and make the rarest path the usual one.
In the chosen design a parked crew is three paused processes. Waking for no reason costs only time, so anything unusual wakes it.

## Cost

Twelve hosts in a train with real windows, for 60 s (115 s in the fourth row). The cost of the same cluster with no session, 35 ms and 8 kB a second and 434 MiB, is taken off. One run of each.

| For each session | Processor, µs a second | Bytes a second | MiB resident |
|---|---|---|---|
| 30 of 2 MiB, idle | 14,300 | 36,100 | 8.8 |
| 30 of 2 MiB, parked | 225 | 73 | 2.1 |
| 300 of 2 MiB, parked | 74 | 54 | 0.4 |
| 2 of 256 MiB, idle | 103,000 | 3,620,000 | 811 |
| 2 of 256 MiB, parked | 1,220 | 328 | 28 |

One more parked session costs 57 µs a second. The rest is what a host pays for holding anything: it looks at its log and its bases on a timer. It also checks 1 MiB of bases a second, which the last row was too short to include.
Those checks are what notice a lost copy, so they were left as they are.

The first figures were 5% and 1.9%. They were taken under `statite up`, whose console asks about every session each second.

The live path gained a few comparisons in each tick and each batch. Its cost was not measured separately.

## Waking

The round trip to the crew is 180 ms, over 2.5 Gbit/s. A host is killed as the client returns. Disks are in memory, since six hosts and other work would share one. Seconds to the first answer:

| | No loss | Source lost | Follower lost |
|---|---|---|---|
| At first | 4.9 | 6.3 | 6.8 |
| With 1 to 3 below | 3.6, 4.1, 5.6, **9.1** | 3.9, 4.0, 4.1, 4.2 | 3.3, 3.4, 3.9, **5.2** |
| With 4 too | 3.4, 3.5, 3.5, 3.5 | 3.7, 3.8, 4.0, 4.3 | 3.1, 3.2, 4.2, 4.8 |

Five more runs of the first two rows took 6 to 16 s while the machine stalled: each has 76 to 488 warnings of slowness in its hosts' logs, where the others have at most 6.
Five early runs on the shared disk took 4.8 to 9.7 s. In the slowest, loading a base took 5.9 s. A session of 2 MiB takes 2.0 s, nearly all of it round trips.

1. **A head start for the base.** The throttle starts at 15% of a path and grows once in each round trip, and the window of 24 MiB allowed 130 MB/s. A stored base that is wanted at once from over 80 ms away starts at 50%, with 40 MiB. The transfer fell from 3.5 s to between 2.4 and 3.2.
2. **No wait for a dead follower.** Invitations waited for a report that every voter had given before parking. That was 1.0 s.
3. **One destination.** The advice changes while newcomers join, and each change sent another base over the same path.
4. The third change made the two times in bold: the host that was kept had become a standby, and was given 14 s. It is now hurried.

## What the tests found

The simulator ran 5,500 seeds with parking after its first sweep, 1,000 of them harsh and 1,000 on the final code. Two failed, for the second reason below. No seed broke a safety promise.

- A new source kept its predecessor's order to settle, and never repaired its crew (seed 3000001482, in the first sweep).
- With `park_after = 0`, a client that came while the crew settled was never served (seeds 20000000758 and 20000000961).
- A question to a station that was still on its way counted as a stale record, so a crew could settle for ever. The stories found this.

By hand, twelve sessions were parked in a shell of 96 hosts at twenty times the speed, with 3% dead. All were parked again 10 s after every process was killed and started. They stayed in `session list` when both stations were emptied, and then answered rightly.
The same trial with 256 hosts starved the machine, and showed nothing either way after its power cut.

## Left alone

- A lost copy is repaired by returning to the site, and not in place. That costs a move, and needs no second kind of placement.
- A station's restart wakes all of its site's parked sessions within 15 s. Many large ones waking together [have not been measured](bugs/t481-many-wake-at-once.md).
- A client is sometimes [told `unreachable`](bugs/o480-unreachable-while-waking.md) during a waking.
- Suspended sessions, and those of a site without stations, do not park.
- No automatic test covers a restarted station's wait for its parked sessions.
