*This is about commit `b38d524f`, which [was never released](README.md).*

# The 600 sessions on half the machines

**They were not run.** That was to follow only if a smaller run of their busiest region had no refusal and no late successor. Eight such runs went from 29 refusals and 81 late successors to none and one, and never to none and none.
The last needed as many machines for each session as the first run of 600 had. With half as many, the machines are saturated.

## The question

Do 600 full-size sessions get through with no refusal and no late successor, now that logs go before bases and bases spread over spare routes?
[The first run](../fleet-600.md) had four refusals and 96 late successors.

One machine cannot answer it. It holds about 24 reference sessions, and a laser link fills only under some 400. [Dry runs](../pricing-load.md#dry-runs) say yes, but they have no real processor, transport or disk.

So we ran `europe.toml`: 129 sessions at the 28 northern sites, with links narrowed to 775 Mbit/s so that they are as full as the fleet's. Each run lasted 7 minutes, with a plane drained, one machine's power cut and another partitioned.
24 machines of 8 cores stand for 112 in the whole fleet, where the aim was 108. 46 stand for the earlier 216.

## The runs

Each served all 245 million inputs, and broke no safety promise. Each had another seed and freshly lent machines, except that 3 and 4 ran side by side with one seed. **So a difference between two rows is not the gain of their change alone.**
Times are in ms at p95. "Withheld" is the p95 of the cores' time that the hypervisor kept.

| Run | What was new | Machines | Busy, withheld | Refusals | Late successors | Moves from a slow host | Pause | Scheduled moves alone | Control | Bare path, idle and loaded | Slowest resume, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | `114414df` | 24 | 74%, 12% | 29 | 81 | 332 | 421 | 147 | 137 | 15, 49 | 1.31 |
| 2 | Hurried catch-up, more patience, faster app code, `linger_ms = 1.3` (`0b4f09f0`) | 24 | 70%, 13% | 16 | 23 | 35 | 186 | 132 | 121 | 12, 39 | 1.81 |
| 3 | Bases slow down for the real network (`5a77589b`) | 24 | 72%, 10% | 0 | 29 | 102 | 306 | 147 | 133 | 10, 28 | 1.04 |
| 4 | The same | 36 | 59%, 14% | 0 | 12 | 39 | 232 | 59 | 53 | 16, 30 | 0.23 |
| 5 | Lines if replay needs 2 s (`89c993cd`) | 36 | 55%, 11% | 0 | 1, at 4.16 s | 3 | 57 | 47 | 45 | 9, 26 | 0.18 |
| 6 | Lines if it needs 1 s (`6189265d`) | 36 | 56%, 16% | 3 | 1, at 5.37 s | 33 | 136 | 71 | 54 | 15, 29 | 0.24 |
| 7 | The same | 46 | 51%, 17% | 0 | 1, at 6.13 s | 18 | 98 | 54 | 38 | 9, 19 | 0.25 |
| 8 | Faster early bases (`f3da61e5`) | 46 | 47%, 8% | 0 | 1, at 4.03 s | 14 | 100 | 45 | 37 | 7, 24 | 0.20 |

Each binary was built just before its commit was rebased. In runs 3 and 4 we cut the power too late, so the drain missed the hosts of that machine. In run 2, one session that was refused took 5.8 s to be served again.
The idle bare path ran for only 10 to 30 s. The results have run 8's report and command.

## What they show

- **Logs no longer drown in bases.** From run 3 on, full links dropped 3 to 4% as many bytes of bases as they carried, and at most 0.01% of live bytes. No refusal since then came from a laser link.
- **Run 6's refusals were one session's,** whose source's machine lost 40% of its time to the hypervisor. All that it sent arrived up to 0.5 s late.
- **Late successors had three causes,** which are [T552](bugs/t552-slow-base-makes-a-late-successor.md). Catching up went from 6.7 s at p95 to 0.9. The one that is left is a busy session during the drain, whose base took 12 s.
  Narrowed links make every base three times as slow as the fleet's, so this test is harder than the real thing in that respect.
- **A scheduled move pauses for 2 to 17 ms more than the control.** The published pause is far higher because it includes moves away from a saturated machine, and the second around such a move holds the trouble that caused it.
  Most of those were needless at first, which is [T551](bugs/t551-noisy-hosts-replace-each-other.md).
- **The pause is nowhere near the bare path plus 5 ms.** Even the control is 13 ms above the loaded bare path.

## Why half the machines are too few

In run 3 the hosts took 64 cores, the lab 35, and the rest of the system about 35, mostly for the tunnels that carry the machines' traffic. That is 70% of 192.
On one such machine, the threads that run turns waited for a core twice as long as they ran. An input cost 109 µs under load, where the run of 600 had 106: [what one machine gained](../whole-ticks.md) does not show here.
A likely reason is that a process has only a few sessions of each site, so there is little to batch.

These were each tried once for 25 or 30 s on 24 machines, with no fault:

| Change | Median above the floor, ms | Control p95 | |
|---|---|---|---|
| None | 16.2 | 64 | |
| `linger_ms` 1.3, from 0.5 | 14.8 | 52 | Kept for all later runs. It saves 30% of the datagrams |
| And `linger_ms` 2.3, with the next row's weights | 15.6 | 48 | |
| More scheduling weight for the live threads and the relay | 14.8 | 45 | It needs root |
| No automatic scheduling groups | 13.7 | 48 | |
| Packets of 9,000 bytes | 16.7 | 63 | The relay's cost hardly fell, so it is not per packet |
| Six machines for the ground, from four | 14.2 | 60 | |

We had expected the scheduler to be the cause, since a quarter of the cores' time was idle. None of its settings helped much.

## Mending the lab

| Problem | Change | Gain |
|---|---|---|
| 1,600 idle hosts filled twelve cores, and no session could be created | [O550](../bugs/o550-unsigned-hosts-dial-for-ever.md), and X25519 | Eight labs on one machine found this before any other was borrowed |
| A process for every host and cell | Only hosts that pass near a site are started | 3,685 for the fleet, from 17,600. 216 for these runs, from 4,800. One run sent 96 packets to hosts that were left out |
| Every notice went to every machine of the ground | Only to the first, and to its session's | Not measured |
| A busy machine carried less than `pair_mbit`, so bases held live packets up for 300 ms | Bases slow down while the peer reports a queue | Lost datagrams fell from 230,000 to 5,000. This seems to be what ended the refusals |
| Clients opened while the reference runs filled their machine, and 200 sessions moved before the load began | They wait for those | No such move since |

## Left alone

- Bases that the relay drops while it paces them count as `overload`, so a report says that the relay fell behind even when it only did that.
- Sources still pass over 100 to 300 followers a run as stalled, and some of those cost a base.
- The layout uses one draw of the forecast. The mean over a host's cells might spread the load a little better.
- `statite plan` still has the costs of `ac37add`. It was within 3% of run 3 on the hosts' and the lab's cores, and a third too low on memory.
- The last three problems that [the first run](../fleet-600.md) lists for 1,000 machines remain.
