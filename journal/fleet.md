# One run on many machines

## The problem

600 sessions need some 64 machines, and the lab was built around one process that knows everything: it starts the hosts,
hears what they say, aims faults by that, and checks the clients' record. One machine must be able to lose its power
without taking any evidence or any other machine with it. `docs/fleet.md` says how the result is used.

## Who coordinates

- **Nobody.** Every machine derives keys, layout and faults from the seed, and starts at an agreed wall-clock time. Not
  built: a fault aimed at "the source" needs one view of who that is, a slow machine would start late without anyone knowing,
  and the sky's schedule would be only as good as the clocks.
- **The first machine, with remote processes behind the same interface as local ones.** Not built: every signal and damaged
  file becomes a call that can hang on a partitioned machine.
- **The first machine aims, and all strike.** Chosen. It sends a fault with its victims, and each machine runs the same code as a
  lone lab on whichever victims and sessions it has. Nothing waits for an answer. A lone lab is simply a fleet of one, so
  there is one path to test. The price is that a fault cannot wait for a phase.

## Faults that someone else causes

The first idea was to declare the time of a power cut in the scenario. But the promise is to resume within 2 s, and whoever
pulls the plug is not that punctual, so either the checker or the excuse would have had to be loose. The relays already hear from each
other ten times a second. The ground therefore dates an outage from the last datagram it had, which can only make the time to
resume look longer.

That means a fault reaches the checkers a second after it happened, and the checker for resuming would then have timed the next
input instead of the first: every outage would have read as at least 1 s. It now looks back through the samples that it keeps.

## Spreading the hosts

Dealing hosts out by number looks fair, and at some machine counts is a trap: hosts that fly together have numbers a fixed
distance apart. The lab instead samples the sky, and places the busiest host first, away from its likely crew mates and from
whatever is busy at the same time. That takes 1.7 s for the reference sky (unoptimised, on a busy machine).

Below, 600 sessions at the 40 wind farms are each given a first crew every 31 s for 15 minutes, which makes 18,000 crews, with
other salts than the layout tried. Hosts' limits are ignored.

| Machines with hosts | Crews with two members on one machine: by number | planned | Most members on one machine: by number | planned |
|---|---|---|---|---|
| 6 | 44% | 22% | 374 | 440 |
| 24 | 42% | 0.15% | 284 | 185 |
| 48 | 42% | 0.01% | 284 | 167 |
| 96 | 0% | 0% | 167 | 167 |

167 is what one host over the North Sea is offered by itself, against a mean of 37 for each of 48 machines. No layout can
help with that; only hosts' limits can, by making it decline.

## The runs

All of these have 1,600 host processes under the reference sky, with emulated packets of 1,500 bytes carried in datagrams of up to 59,000. Machines were virtual, behind tunnels that use
their own cores, and differ in speed. Logs were on a file system of 8 GiB that drops unsynced writes at a power cut, and bases on one that does not. No run gave a wrong answer, and **none passed**.

| Commit | Scenario | Machines, cores each | Their round trip, ms | Served | Refusals | Pause p50, p95, ms | Control p95, ms | µs per input |
|---|---|---|---|---|---|---|---|---|
| `245cd0b` | `fleet-24`, 200 s | 8, 4 | 0.6 | all 19.2 M | 0 | 41.7, 178 | 90.5 | 104* |
| `ff997a7` | `fleet-24`, 6 min | 16, 8 | 0.9 | all 34.6 M | 0 | 4.8, 20.3 | 25.9 | 160 |
| `ff997a7` | `fleet-150`, 15 min | 48, 8 | 1.6 | 604.1 of 610.6 M | 44 | 26.7, 397 | 140 | 102 |
| `1b5a53f` | The same, with `--set hosts.limits.disk_mib=19200` | 48, 8 | 1.2 | all 610.6 M | 6 | 18.3, 108 | 109 | 106 |

\* Its machines were saturated, which makes batches larger. Some earlier runs were made too, and their records were lost.

**With 24 sessions** on enough cores, the handover is as on one machine, and the tail is not: the emulator's packets were 22 ms late at the 99.9th percentile and 0.5 s at worst, and the control is worse than the pause.

**With 150**, a plane was withdrawn, one machine's power was cut and one was partitioned. Every session that those touched resumed or was refused within 1.56 s. But it was too much for the machines:

- The busiest had load averages of 13 to 17 on 8 cores. `statite plan` had said 4 cores for a host; these machines also run the relay and their tunnels.
- **The logs' file system filled up on 17 of 36.** Forty copies may hold 10 GiB of log, and I had limited hosts' memory and cores, but not their disk. The limit that exists covers logs and bases together.
- There were 44 refusals with no fault. Most reopened within a minute. **Five sessions stayed refused until the end, one for six minutes**, and a sixth was refused shortly before it. I believe that two of their three logs were on full disks,
  which [cannot free themselves](log-store.md), since a trim must be written first. The hosts' logs were not kept, so that is not shown.

**The second run of 150** served every input, and its power cut and partition cost at most 0.67 s. Hosts on nine machines found their log's disk nearly full, and drained. On six of those, writes failed even so,
since several hosts shared the disk; but every session reopened. The six refusals had no fault, and 55 successors were late or slow to catch up. The median machine was 71% busy and the emulator 6 ms late at the 99th percentile, so the control is as bad as the pause.

**The 600 were not run** until [later](fleet-600.md). `statite plan scenarios/fleet.toml` shows why. Some 400 sessions lie under the same few hosts, and the busiest needs 12.8 cores, 27 GiB of memory and 63 GiB of disk, where
the largest machine that we could have has 8 cores and 32 GiB of disk. More machines do not help, since one host is one process. Holding hosts to 5 cores makes the plan fail instead: a source is in range for 83% of the time, and p95 of the hop is 20 ms.
A host that large would also need more than one live thread, which is full at about 25 sources, and [slows its clients from about 15](sharing-a-machine.md#what-is-left).

## With cells

Two later runs [checked `statite plan`](sizing.md#checked-on-runs-with-cells), on as many machines of 8 cores as it asked for. Both had two cells, so 3,200 processes. Times are in ms.

| Commit | Scenario | Machines | Served | Refusals | Pause, switch, control p95 | µs per input | Links late p99, p99.9 | Load late p99 |
|---|---|---|---|---|---|---|---|---|
| `ac37add` | `fleet-24`, 6 min | 6 | all 34.6 M | 0 | 63.7, 42.5, 76.8 | 147 | 12.2, 53.8 | 0.4 |
| `f83c99f` | `fleet-150`, 10 min | 43 | all 407.1 M | 1 | 58.5, 34.0, 45.2 | 119 | 7.4, 24.1 | 2.1 |

**Both failed** on the pause, and on median latency, which was 8.3 and 6.1 ms above the floor. The median machine was about half busy. Two of the first run's machines lost 1.3 and 1.8 cores to their neighbours, and one of the second's 3.6.

In the second a plane was withdrawn, one machine's power was cut, and one was partitioned for 10 s. Every session that those touched resumed within 0.74 s. No log's disk was more than 56% full. Nine successors were late or slow to catch up.

**The second also failed the check of promise 1, one emitter.** At 525 s one machine of the ground heard nothing from machine 17 for over a second, which nobody had arranged. The other four noticed no outage, and its hosts kept running.
Two sources there fenced because their clients were silent, and recorded that they had stepped down at 524.731 s. Their successors were first heard at 524.747 and 524.750. At 525.450 eight messages of the old terms arrived together.
So I believe that those were sent before the fences and held up between the two machines. The record has only arrivals, so it does not prove that, and an outage that was not declared excuses nothing. Promises 2 to 7 were kept.
The run's one refusal came in the same second, on the same machine of the ground, and lasted 0.2 s.

**Two relay threads are not why the links were late.** A machine of 8 cores used to have four. These are alternating runs of 50 s of `fleet-24` on the first run's machines, and the default stays at two:

| `lab.live_threads` | Links late p99 | p99.9 | Control p95 | The lab's cores |
|---|---|---|---|---|
| 4 | 3.2, 2.7 | 11.3, 10.5 | 25.5, 25.6 | 7.7, 7.4 |
| 2 | 3.5, 2.6 | 9.9, 8.5 | 22.9, 20.6 | 6.6, 6.5 |

## Changes before the 600

Each of these answers something in the runs above. They were made together, so no run separates their effects.

| Problem | Change | Not chosen |
|---|---|---|
| Promise 1 was judged by arrivals, so packets that the network had held looked like a second emitter | The relay dates each packet when it takes it from its host. Doubt about two machines' clocks counts against the old term. The next run of 150 had packets held for 1.5 s, and kept the promise | A longer allowance, which would hide a real second emitter |
| Bases could fill the real network between two machines, ahead of live packets | Bases wait in the relay for what live packets leave of `pair_mbit` | Narrower emulated links, which would change the scenario |
| Beacons to every peer ten times a second would take half a core on each of 200 machines | The ground and machines that share a link get every one. The others take turns | Fewer beacons for all, which would date outages less well |
| Clients were dealt to the ground without regard to site, so few packets shared a datagram | The sessions of one site and cell stay together | A longer wait for company, which the real round trip leaves no room for |

The test of a dying machine [could lose two members of one crew](labs.md#rejoining). It now gives each host a machine, and kills that of the host which is taking over.
