# Running the 600 sessions

We ran the customer's fleet once, on 216 machines, after smaller runs that tried each new part of the lab. It served all 2.46 billion inputs safely, and missed the limits on the pause, on catching up and on refusals.

[The results](fleet-600-figures.md) have the figures and the command, and [the list of runs](past-runs.md#the-way-to-600-sessions) has the smaller ones. This entry says why the limits were missed, and what ten times the load would need.

## How we got there

We could afford one full run. So the question for each smaller run was what could end the large one early.

| Risk | Tried by | What it showed |
|---|---|---|
| Authentication, rejoining and the bare path had run only on loopback | 24 sessions on 10 machines | All worked. [Freeing memory slowly](freeing-memory.md) shortened the tail |
| Full-size crews under all three faults | 150 sessions on 50 machines | The ground was over 30,000 datagrams a second for 27% of its time, with 30 sessions a machine. The 600 got one for every 23 |
| 200 labs, 17,600 processes, and draining 550 of them at once | The 600 at a fiftieth of the input rate, with four labs on each of 50 machines | It worked, but the load began 20 s late, and a lab gives up at 30. The large run got `lab.setup=20s` |
| A stall is taken for the declared power cut, and the real one then excuses nothing | Reading | Outages name their machines, and the plan says which are fullest |

**What failed.** One run never started: we began it while the one before was ending, and the old first lab reset 17 calls. Those labs blamed the secret and gave up. They now call again.
After another, three machines were taken from us before their results were fetched. The same three, and one more, had held packets for exactly 0.5 or 1 s at times in the run of 150.

We tried to find slow machines beforehand, by the time that they lost in 6 s of test load. That did not predict a run: of the six that had lost most in one, the test put one among its worst six and one at zero. We left none out.

## Why the pause is 51 ms

Most of it is the machines. A probe with none of the product in it had a p95 of 31 ms before any host had started, where ten machines of the same kind had shown 5.9 an hour earlier.
Below, planned handovers are grouped by the most time that the hypervisor withheld, in those two seconds, from the machine of the clients, of the old source or of the new one.

| Time withheld | Handovers | Pause p50, p95, ms | Switch p50, p95, ms |
|---|---|---|---|
| Under 5% | 329 | 8.6, 24.8 | 5.2, 14.6 |
| 5 to 14% | 1,238 | 11.3, 34.3 | 6.8, 21.6 |
| 15 to 29% | 1,702 | 14.9, 33.9 | 9.6, 23.9 |
| 30% or more | 1,060 | 27.6, 79.5 | 16.3, 58.7 |

Even the first row misses 10 ms. It says nothing of the followers' machines, so this run cannot tell what quiet machines would give. We may also be our own neighbours: with four labs on each machine and hardly any load, the median machine lost 26%.

## Why four sessions were refused

**This is not mended.** Seventeen planned handovers paused for over 0.4 s. Sixteen were at `moray-east` and `seagreen`, two neighbouring sites near the northern edge of the sky, and so were all four refusals. They came in four bursts:

| Seconds | The source's link along its plane | Its fullest second then, of 2,500 Mbit/s: logs, bases |
|---|---|---|
| 298 to 300 | h1160 to h1159 | 1,075, 1,336 |
| 659 to 664 | h1157 to h1156 | 555, 1,767 |
| 753 | h1156 to h1155 | 527, 1,731 |
| 866 | h1155 to h1154 | 466, 1,682 |

Each of these links had its queue of 20 ms full at some time, and the run dropped 1.3 million packets at full queues. The five machines of those sources are all among the fifteen that dropped most.
In the cases that we read, the source and its voters stopped hearing each other, and an election followed. The machines of their clients and sources were at most 83% busy, and the real network held nothing on its way to them for over 40 ms.
The second burst fell within the partition, but none of its three refused sessions had a member on that machine.

So bases filled the link, and logs were dropped with them. There are two explanations, and the record does not separate them:

- **The hosts.** Eleven cells send bases over one link, and each backs off by its own probes. On machines this noisy a probe shows a queue poorly.
- **The emulator.** Across machines it gives each a [fair share of a full link](link-emulation.md#several-machines), and not one queue. A machine with ten sources sends some 300 Mbit/s of logs, which may be more than its share. It alone then loses packets, where a real queue would spread the loss over the bases too.

We did not change either without a way to test it at this size. The next run should count drops by link, second and lane. Queueing logs ahead of bases on the satellite would remove both causes.

## Why successors were late

84 of the 96 violations were by the one session in ten that has three times the inputs or eight times the compute. The second kind takes a third of a core at speed 1, and twice that on the slowest hosts, so its successor gains slowly on it.
The successors' machines were ordinary: 65% busy at the median, with 9% withheld. The run of 150 had the same share, 24 of 30. Replay gives way to clients, and we did not measure how long it waited for a core.

## The plan against the run

The plan was made beforehand, for 216 machines, with [prices fitted to 24 sessions](sizing.md#checked-on-runs-with-cells).

| | Planned | Measured | Planned over measured |
|---|---|---|---|
| Hosts' cores | 322 | 291 | 1.11 |
| The lab's cores | 201 | 190 | 1.06 |
| Mean memory, GiB | 848 | 1,121 | **0.76** |
| Peak memory, GiB | 1,233 | 1,613 | **0.76** |
| Peak disk, GiB | 1,046 | 1,155 | 0.91 |
| Busiest machine: memory, GiB | 8.5 | 9.0 | 0.94 |
| Logs, GiB | 4.4 | 5.3 | 0.82 |
| Bases and the pool of files, GiB | 5.2 | 5.8 | 0.89 |
| Busy cores at p95, without withheld time | 5.0 | 4.6 | 1.09 |

The plan leaves out memory that is waiting to be freed. The totals count that as resident, and the busiest machine's figure does not, since the kernel can take it.

All machines together kept 690 cores busy, of 1,728. We had hoped for 1,000 in all. The plan's least is 1,440, because load moves from process to process as the satellites pass, and a process cannot leave its machine.

Ground machines were still over 30,000 datagrams a second for 23% of their time, so that target was missed. Machines with hosts were for 0.1%. `statite report` took 3 s and 300 MiB.

## 6,000 sessions and 1,000 machines

These are estimates from the one run, for ten times the sessions at the same sites under the same sky.

| | 600, measured | 6,000 |
|---|---|---|
| Hosts' cores | 291 | 2,900 |
| With the lab and the system | 690 | 6,900 |
| Peak memory, and disk | 1.6 TiB, 1.1 TiB | 16 TiB, 11 TiB |
| The busiest satellite, by the plan | 163 copies, 23 cores, 43 GiB | 1,600 copies, 230 cores, 430 GiB |
| Cells, and processes | 11, and 17,600 | 80 to 110, and up to 176,000 |
| Machines as full as these | 216 of 8 cores | 2,160 of 8 cores, or 1,000 of 17 |

What breaks, in order:

1. **The laser links over the North Sea.** They began to at 600, as above. For the first 6 minutes the plan has one link full for 60 s with 920 sessions. With 1,200 one is full for 116 s, and three successors are late.
   More machines do not help. 6,000 need links about ten times as wide, or sites that are further apart.
2. **The satellite.** Its load grows with the sessions beneath it, and only a denser sky divides it.
3. **The emulator's addresses**, at about 1,400 sessions, with 55 to a cell. It has room for 40,958 processes, which is 25 cells. The lab starts a process for every host and cell, though only about one satellite in six ever holds a copy. It should start only those.
4. **The first machine.** It passes every host's notice to every machine of the ground: 210,000 notices to 25, or 5,800 messages a second. Both factors grow tenfold. It should send each only to the machine of that session.
5. **Beacons.** Each machine of the ground hears from every other machine ten times a second. With 1,000 that is a third of its 30,000 datagrams. Two machines that start to share a link would also take up to 6 s to learn of it, against 1.4 s here.
6. **Losing a machine of the ground**, which takes its sessions' evidence with it. We lost three machines of 50 once, and none of the 216. With 1,000, the checkers should save their findings as they go.
7. **The forecast.** We stopped `statite plan` for 6 minutes of 6,000 sessions after 10 minutes, unfinished. The first machine makes such a forecast for its layout, and the others wait for only three.

Nothing in the protocol is shared between sessions, and an input cost no more with 600 than with 150. We expect no limit there.
