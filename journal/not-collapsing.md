# Not collapsing under overload

While a whole crew is late, it replaces nobody for being slow, and waits longer before it gives anything up. [The rules](../docs/protocol.md#abrupt-loss) are in the protocol.
They were first built in `b38d524f`, which [was never released](unreleased/README.md). The numbers are that commit's, except under [the port](#the-port).

## The problem

A plane pass that saturated its machine left sessions unserved for good ([T22](unreleased/bugs/t22-plane-pass-collapses.md)). It was reproduced by accident: 200 small sessions, a debug build, and 12 cores of a busy machine.
The links' relay ran 480 ms late at p95. The run had collapsed before its first fault, and after 150 s it had served 39% of its inputs. These fed it:

| In that run | Why | What stops it |
|---|---|---|
| 6,650 elections | Round trips outlasted the lease, so every source stepped down | [Timeouts that stretch](fitting-timeouts.md) |
| 1,950 hosts passed over as silent or stalled | A winner gave its voters 300 ms, any source gave them 1 s, and an invitation had 700 ms | Longer waits while the crew is late |
| 3,513 fetches of a base, of which 2,316 timed out | A transfer was given up after 1 s, and began again 200 ms later with a new cut | A transfer's timeout stretches too, and the retry waits |
| In dry runs, 1,075 hosts passed over as too slow | Every copy needed a whole core by the clock, on any host | Nobody is too slow while the crew is late, or the source runs flat out |

**The measure is the lateness of the quickest voter,** with the source's own stalls. One dead or limping follower does not raise it, so a single fault is repaired as soon as before.
A mean over 4 s is used in place of a maximum, so that one freeze does not delay the next repair by many seconds.

**Pausing more copies was not tried.** A paused follower later needs a delta sync or a base, which is more of the same work.

## Results

A dry run of `starved-pass.toml`, cut to eight sessions:

| | Bases | Hosts passed over | Refusals | The longest, s |
|---|---|---|---|---|
| Without the rules for a late crew | 56 | 28 | 14 | 35 |
| With them | 32 | 9 | 9 | 11 |

With real processes and all 200 sessions, on a quiet machine of 32 cores, one run each. The earlier code was not run there, so these show that it recovers, and not by how much it has gained.

| Starved for a minute by | Inputs served | Bases after the first pass | Elections | Refusals | Longest wait, s |
|---|---|---|---|---|---|
| Holding hosts and lab to three cores, where they use about 13 on average (`c53b23a4`, fixed timeouts) | All | 413 | 2,124 | 1,261 | 90 |
| The scenario's stutter (`62c5f18f`) | All | 616 | 0 | 246 | 101 |

In the first, refusals ended within about 20 s of the cores' return. In the second, 24 came in the first 20 s afterwards and two later, and the last backlog took about 80 s to clear, since those hosts have only a sixth of their time to spare.

## Tens of inputs a second

`dense.toml` on 12 cores showed refused sessions that then served almost nothing. Their [backlogs were paced](pacing-a-backlog.md) at the least rate, since every report was late.
At that rate a batch held 327 bytes, and the time that it waited for a core was lost. A batch now makes up for 50 ms of that, and holds at least 3 KiB. Only a unit test shows the gain: `dense.toml` was not run again on too few cores.

The least rate was left alone. In that run it seemed to be what kept the machine working, since elections stopped once most sessions were paced.

## What is left

- A host that keeps stalling pauses no copy, so its sessions wait without being refused as `overloaded`. That is why the scenario sets `timing = false`.
- In the scenario's first 20 s, before any fault, its hosts paused or restarted copies 891 times. Their load of 83% is just under the limit for pausing, and the estimates probably cross it.
- `plane-pass.toml` itself was not run again for this entry.

## The port

- Lateness is measured more simply: the round trip of a directive and its report, less the shortest of the term, for the quickest voter. The source's own stalls are in it, since reports wait through them.
  `b38d524f` added up stalls, links and disks, which it measured for leaving a host that limps. So a crew whose disks are all slow earns no grace here.
- Followers hear the figure with each directive, so a host with no source of its own also waits longer before it asks for a base again.
- Left out: moving each follower's deadlines by the source's own stalls, and the rule that nobody is too slow while the source runs flat out.
