# A whole plane passes

This is the first round's design, which [bookings](sharing-links.md) have since replaced. [`scenarios/plane-pass.toml`](../scenarios/plane-pass.toml) has 200 sessions, 16 of them full size, leave a plane of eight hosts within
20 s, four times. Eight links of 180 Mbit/s lead to the next plane, and need 27 s for the packed state alone. A host is killed
while it is being seeded for the third pass.

**It does not pass**, though on one machine [few windows are missed now](#convoys). No input was lost or answered wrongly.

Machines were virtual, with 8 AMD EPYC cores and nothing else on them. Every row is one run.

- *Whole* is the scenario as it stands, on eight machines: `--machines … --set fleet.ground_machines=2`. Their network made the
  emulator late by about 6 ms at the 99th percentile and 0.5 to 1 s at worst, so these pauses say little.
- *Small* is one machine and one site, with 2 full-size and 30 small sessions, and links of 100 Mbit/s to keep the proportion.

| Commit | Change | Whole: refusals | Pause p50, p95, ms | Small: refusals | Pause p50, p95, ms | Control p95, ms |
|---|---|---|---|---|---|---|
| `f35dd25` | Compression and donors, below | 203 | 24.0, 78,115 | 37 | 26.2, 57,560 | 36.5 |
| `46a6970` | A throttle that minds deadlines | 44 | 19.6, 4,441 | 12 | 8.4, 13,297 | 11.9 |
| `50bec47` | No leap after a long trickle | 25 | 20.2, 128 | 10 | 6.3, 7,650 | 8.8 |

The last small run, pass by pass. The first has no bases to move, since sessions are founded with their first successors.

| Pass | Refusals | Pause p50, p95, ms |
|---|---|---|
| 1 | 0 | 4.6, 8.6 |
| 2 | 0 | 7.0, 13.8 |
| 3, with the kill | 10 | 15.8, 15,081 |
| 4 | 0 | 4.8, 8.0 |

**With the remedy absent** (`--set hosts.protocol.paced_seeding=false --duration 170s`, small, `46a6970`), 18 of 32 sessions missed the second
pass, against 1 with pacing. Queues dropped 1,095,719 packets in 170 s, against 41,153 in 330 s, and the control's p95 was 42.8 ms
against 11.9. That run was on a slower machine, which accounts for some of the control.

## What was wrong

**Bases were not being compressed.** LZ4 had to save a third, and the reference state packs to a hair over two thirds. A base took 280 MB
on any link. An eighth is now enough while the link is what holds a shipment up, which makes it 199 (`748aaab`).

**Donors were tried in order of identity.** A standby would pull its base over a thin link from the plane that had set, with a hot
projection one fat link away. Placement now ranks them by link time (`b3eb6f0`). The first version of the scenario had three planes, in which
the one that had set was a short cut to the next; that made the links twice as wide as claimed, so there are now four. Even so it had
70 refusals whole and 32 small.

**The throttle starved an idle link.** Of two like links, one ran at 93% and the other carried six small bases in 46 s. A few late
probes halve the share, and on a thin link there are only a few rounds a second in which to win it back. The fluid model shows it
once it is given spells of probes that are 2.5 ms late. While a deadline is slipping, the throttle now bears a longer queue and grows faster:

| Queue borne, least growth per round | Link used with late probes | Longest queue among 2, 5 or 16 senders |
|---|---|---|
| 1.2 ms, none (as before, and still when there is time) | **5.5%** | 4.4 ms |
| 4 ms, 6% | 80% | **18.5 ms** |
| 4 ms, 2% | 80% | 12.3 ms |
| **3 ms, 2%** | 80% | 8.9 ms |
| 3 ms, none | 80% | 8.1 ms |

80% is all that one sender plans for. The model has many rounds a second, so it cannot show what the growth is for, and I did not try a
real run without it. Afterwards the thin links ran at 95%, with median latency unchanged and p99 mostly 1 or 2 ms above it.

**A fast host leapt.** A base that had trickled for 30 s left about 2 s of replay, which was over the threshold, and the leap then took 11 s of the
same full link. Replay may now take an eighth of the backlog, up to 3.5 s.

## What is still wrong

- **Nothing spreads sessions by link load.** Salt deals them to a site's two links. With four full-size sessions on one, they and its
  small ones need about a minute of what the logs leave, and seeding starts 54 s before it is due.
- **Seeding starts a minute ahead however thin the link is.** `statite plan` warns of late successors in this scenario, and is right.
- **A host that is killed loses its bases**, with 35 s left and the other link already full.
- A session that missed its window sends its backlog at full speed when it reopens, and the log is not paced. The link was then full, and
  its queue dropped others' packets.

## An alarm that was the network's

The very first whole run, on ten machines, reported 36 packets from an old term arriving 0.1 s to over a second after a newer term's. They came
in bursts, from several sessions of one host at the same instant, and the emulator was up to 2.3 s late in that run. So the real network
most likely held them, though the record cannot prove when they were sent. The checker was left as it is. It did not fire in the three later whole
runs, or on one machine.

## With bases always packed

With bases always packed, the small version had no refusal in 128 handovers and a pause p95 of 10.06 ms (`245cd0b`). **The whole does not follow.** On one machine with 32 cores, at `ff997a7`, it
had 120 refusals in 783 handovers, a pause p95 of 24 s, and 343,000 packets dropped from full queues. Nothing was answered wrongly, but 1.3% of the inputs were still unserved at the end.
That is worse than the 25 refusals on eight machines at `50bec47`. I have no run that says whether the machine or a later change is to blame. The list of what is still wrong stands.

## Convoys

Seeding began a fixed time ahead, because a source planned for one session and knew nothing of the others. It now tells the planner how much state it is sending to the same successor, and the planner allows twice the time that
the narrowest link needs for that. Sessions are also founded on the least burdened source, since salt alone often put three or four large ones on one link. [Bases go in turn](seeding.md#one-base-after-another), too.

| Whole, 32 cores | Refusals | Pause p50, p95, ms | Control p95, ms | Dropped from full queues | Unserved at the end |
|---|---|---|---|---|---|
| `ff997a7` | 120 | 25.6, 23,687 | 61 | 343,000 | 1.3% |
| `dea7524`, a faster machine | 5 | 14.5, 50.9 | 38 | 3,348 | none |

All five were sessions whose successor was killed. When that host came back empty they turned to it again, for its shorter hop, and so sent two convoys down one link. Fast copies were also leaping over the thin links
again, for 8 to 36 s. `21d8ec1` was meant to deal with both, and I cannot show that it does. The one whole run since was on the slower machine of the first row, which it overloaded:
220 refusals, median latency 17 ms above the floor, and slow rounds in every second (`b7c1cb2`). That led to [giving the cores back](tail-latency.md#5-cores-that-stop).

The pause is out of reach on one machine whatever the plan. Before any base moves, median latency is already 4 ms above the floor. The 184 small sessions send too seldom to be batched, and twenty-odd hosts sync for them on one disk.

## On a full machine

At `18ad9f3`, on the machine that had given 5 refusals, there were **365**, and the longest wait was 142 s. Median latency was 16 ms above the floor, hosts were passed over as silent 833 times, and full queues dropped 293,000 packets.
Every input was served in the end, and none wrongly.

The machine is full: hosts and checkers use 18 of the 21 cores that the lab leaves them. I suspected this round's changes, so the code from before them was run ten minutes later with `--duration 185s`, which takes in two passes. Each is one run.

| Commit | Refusals in 100 s | In 185 s | Above the floor in the median second, ms |
|---|---|---|---|
| `28a734c` | 152 | 395 | 15.8 |
| `18ad9f3` | 17 | 112 | 9.9 |

So the newer code does better. What took 5 refusals to hundreds lies between `dea7524` and `28a734c`, or in the machine, and has not been found.

## No window missed

Two changes took the refusals away. Each row is one whole run on that same machine.

| Commit | Change | Refusals | Pause p50, p95, max, ms | Control p95, ms | Above the floor p50, p99.9, ms | Leaps | Late successors |
|---|---|---|---|---|---|---|---|
| `18ad9f3` | | 365 | 32.5, 64,785, 142,000 | 167 | 16.0, 129,171 | | |
| `b1e9dab` | [Rounds spread out when cores are scarce](a-core-and-a-queue.md#when-cores-run-out), among that round's others | 4 | 8.7, 22.3, 4,735 | 31.1 | 6.6, 965 | 58 | 34 |
| `82c6ca8` | Leaps only on a measured load | **0** | 7.0, 14.1, 31.3 | 20.1 | 5.9, 33.2 | 2 | 3 |

In the second run, copies whose base had trickled for a minute leapt within two seconds of having it, on the word of one or two windows' forecast. Those leaps took up to 26 s, ahead of every base on their link, and I had assumed a quarter of the backlog where they took from a third
of it to all. A copy now measures for a twentieth of its backlog first. Unless it is strained, it leaps only if its smoothed load and its forecast both say that replay needs over three quarters of the backlog.

The scenario still fails, on the pause, the median, p99.9 and those successors. The machine is still full.

## Refusals again

| Commit | The machine's [speed](a-lookout.md#the-machine-has-two-speeds), before and after | Refusals | Pause p95, s | Above the floor p50, ms |
|---|---|---|---|---|
| `d226bc2` | 1.00, 0.98 | **170** | 60 | 7.3 |
| `f03329a` | 0.63, 0.63 | **164** | 34 | 10.5 |

At `d226bc2` hosts kept their claimed cores on a full machine, [by a mistake of mine](a-lookout.md#the-choice). That was undone in `f03329a`, whose only run fell when the machine had lost over a third of its speed. In a trial of 22 s the claims did go back. But **I have not shown that the refusals are gone again**.
Every input was served in both runs, and none wrongly. The run without refusals was a single one too: the scenario has no slack on one machine.

Later, on a machine at 0.96 of its speed, the first 175 s at `f03329a` had **no refusal** in 400 handovers, and a pause p95 of 13.6 ms. A whole run at `565f33d` had 4 refusals, and a pause p95 of 24.6 ms. One at `c98467f`, at 0.80 of the speed, had 9 and 20.0 ms.

The lab polls on eleven of the 32 cores. With `--set lab.live_threads=4 --set lab.load_threads=3`, the first 18 s had a median of 3.0 ms above the floor, against 4.6. But the control's p95 was still 13.3 ms, so I left the defaults alone.

## Idle links

With [bases striped over all eight links](sharing-links.md), a dry run had no refusal and a real one 183. [The results](past-runs.md#the-plane-pass) have every run that follows, each made once.

The links were not full but idle. With the planner's advice logged, 170 bases waited behind three, and one of those moved at 4 MB/s and then at 1.2, over links that had room for over 100 together. A quarter of the scenario, which leaves most cores
idle, had no refusal. A probe waits for the transfer thread at each end, that thread yields to all others, and the throttle took the wait for a queue.

| Design | Refusals in 166 s | |
|---|---|---|
| As it was | 104 | |
| **A relay's probes are timed from the kernel's stamps on their arrival** | 0 | Links were 60 to 85% full while bases waited. It had a tolerance of twice the probes' jitter too, which at about 1 ms seldom applied and was dropped |
| And a late sender may make up three or four times as much | 26 | It then used all of its share, but the share was smaller |
| Donors' probes too, and relays discount noise even before a deadline slips | | 663 in a whole run, on a machine that lost three cores to others. That run cannot show a gain, so the change was not kept |

The far end adds its wait to the probe's number, which is the time at which it left, so the wire is unchanged.

**This is not enough.** What is left is the emulator's own lateness, with a median of 1.3 ms a round, and a relay with no deadline slipping tolerates 1.2. So its share still fell below a tenth at times, and 0 against 26 may be chance.

I first suspected the trials of hosts' speeds, since they also need an idle core. The logged advice showed that no host was thought slow.
