# What a relayed packet costs in a fleet

**Where packets cross a real network, a busy relay thread works on a beat of 0.25 ms, and has a core ahead of the hosts.** In rehearsals the two took 3 to 22% off its processor time, unless it had been starved, and 55 to 70% off its waits for a core.
It has not run on real machines. Those will probably still fail the lab's limit of 3 ms, because of their network. On one machine no core was given back.

## The problem

In [the run of 600](where-the-time-goes-at-full-size.md) the relay's live threads ran on 118 cores and waited for 80 more. They delivered 5.3 million times a second, so each delivery cost 22 µs, where a thread that polls takes 5.
A packet meets two relays, three sockets, and one real crossing, which it shares with two others on average. None of those can go: parties know only loopback addresses, and each relay is on its party's machine.
It also met up to four wake-ups: as it was sent, when its datagram had lingered, as that arrived, and when it was due. Sharing made that one for each packet on average.

**Much of the lateness is not the relay's.** By the kernel's stamps, the median machine had a datagram in each second that the network had held for 40 ms. The bare path, which has no relay, was 95 ms at p95 under load.

## The rehearsal

Four labs on one machine, one of them the ground, with sessions of 16 MiB and logs in memory. Two fleets ran **side by side on the same 12 cores** for 12 s, so that both met the same noise. Each row is one such pair, with the same runtime on both sides except in the last row, which compares two settings of a later build.
Other work shared the machine, so compare only within a row. With 8 sessions and two threads a packet cost 18 to 21 µs before, much as on the real machines.

| Change | Sessions | Relay's cores | Cores waited for | Wake-ups a second | Late at p99, ms | Input above the floor at p50, ms |
|---|---|---|---|---|---|---|
| The beat alone | 8 | 0.72 to 0.55 | 0.15 to 0.09 | 42,000 to 24,000 | 0.45 to 0.52 | 2.0 to 2.3 |
| Going first alone, with the beat on both sides | 20 | 0.79 to 0.72 | 0.48 to 0.17 | 28,000 to 22,000 | 0.54 to 0.35 | 4.2 to 4.2 |
| Both | 2 | 0.83 to 0.65 | 0.37 to 0.12 | 37,000 to 22,000 | 0.56 to 0.32 | 1.9 to 2.1 |
| Both | 8 | 0.75 to 0.66 | 0.39 to 0.12 | 32,000 to 22,000 | 0.39 to 0.32 | 3.4 to 3.0 |
| Both | 20 | 0.87 to 0.84 | 0.74 to 0.29 | 38,000 to 31,000 | 0.48 to 0.36 | 3.9 to 4.2 |
| Both, on cores that compilers crowded | 8 | 0.26 to 0.34 | 1.85 to 0.84 | 15,000 to 16,000 | 3.1 to 1.6 | 11.0 to 8.0 |
| One thread in place of two (not kept) | 8 | 0.65 to 0.51 | 0.14 to 0.08 | 23,000 to 14,000 | 0.33 to 0.33 | 2.9 to 2.9 |

## What was kept

**The beat.** A round reads first, and then does everything that is due, so shipping, sending datagrams and delivering share one wake-up. Senders do not wake a thread that has a step due within two beats.
It costs 0.11 ms of lateness at the median, and an input crosses four times. So one machine, and a cell for each machine, have a beat of 0.05 ms, which is about what they had. The number of real datagrams did not fall.

**Going first.** The relay stands for hardware, which waits for no core. In a fleet whose times are judged, its live threads and the one that sends beacons take a nice value of -15, if the lab is allowed to.

**A late thread still charges the queue.** A link charges only the wait that remains when a thread gets to a packet, so a burst that was read late arrived faster than its link could carry it. The beat would have made that common.
Each thread now also keeps the queue that its own packets make, by their own times, and charges the longer wait. That is stricter than before, on one machine too.

**Notices go only where they are needed.** The first machine copied each host's notice to all 42 ground machines, which took 0.47 cores and kept six threads waiting. Only it and the session's own machine use one. So it now sends at most one copy, and can keep its sessions. This was counted, and not timed.

**The plan counts stations**, where a run would put them, and the kernel's time on the ground, which was half as much again as the programs'. A station is priced at up to half a core, and half of that at six sessions, plus 11 µs for each input from a WebSocket. Stations have since become cheaper, so that errs on the safe side.
That gives 14 and 30 cores for the two large runs, which took 15 and 34, and to which it was fitted. For `fleet.toml` on 8 cores it asks for 44 ground machines, where it asked for 18. The run had 42, of which the fullest were starved.

## What failed

**Not polling on one machine.** Each row is one run of 80 s of `plane-pass.toml` on a quiet machine of 32 cores, with three relay threads. Those that sleep had a beat of 0.1 ms.

| | Lab's cores | Links late at p99, ms | Dropped | Pause p95 | Control p95 |
|---|---|---|---|---|---|
| **Relay and load poll** | 11.7 | 0.14 | | 76 | 44 |
| Both sleep, and go first | 8.8 | 20 | 7,237 | 75 | 94 |
| Both sleep | 8.5 | 99 | 170,208 | 8,583 | 362 |

Hosts used only one of the three cores that they were given. Threads that sleep cannot share sockets, so they probably filled up unevenly. More of them were not tried.

**A beat of 0.5 ms** cost as much for each packet, in two separate runs, and was later by 0.16 ms.

**One thread** is the cheapest. But the busiest real machine had two that were up to 0.45 busy, and the table above shows what a full thread does. It is worth trying on real machines, with `lab.live_threads=1`.

## Wrong guess

That waking was most of the cost. It was about a third. What is left is mostly the kernel's path for each packet, and hashing the datagrams, at about a tenth. Packets of one flow that are due together cannot share a send, since segmentation needs equal sizes.

## Left alone

- Jitter could be drawn so that packets fall due on the beat, and are never late. But they would then not be jittered independently.
- Keeping the sessions of a site and cell on one load thread would save packets. Hosts would then have an easier load.
- A headset whose thread polls sends each input as it falls due, and not once in `clients.batch_ms`. Its lateness is then sampled only after stalls of over a batch, so `full-station.toml` reports a load that is far later than it was.
- `full-station.toml` has six polling threads for 1.2 cores of work, since threads are counted by inputs. With `lab.live_threads=3`, one pair of 25 s gave back three cores, and inputs were 6.0 ms above the floor in place of 6.8.
  Links were 0.12 ms late at p99 in place of 0.07. No session moved in that time, and a drain overflows the sockets even with six, so three are not the default until a whole run has shown them to be enough.
- Beacons and the sampling of links took 16 cores in the run of 600.
