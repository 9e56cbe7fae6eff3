*This is about commit `b38d524f`, which [was never released](README.md).*

# Long bodies

## The problem
Bodies were limited to 64 KiB, and a photograph is not. To raise the limit alone would stall the session: 64 MiB in one entry takes 215 ms on a link of 2.5 Gbit/s,
and every input of every session on that link waits behind it.

## Requests
| Option | Verdict |
|---|---|
| Copy the body during the turn | The turn lasts as long as 16,384 page faults, on every copy. It stays as the default in C, where the host cannot know that a buffer is left alone |
| The app writes it over several turns | Every app would need a loop and a timer |
| Send it straight from the app's memory | No copy at all. But an app that changed it would send two bodies under one key, and a copy is ahead of the commit |
| **The app lends it, and the host copies 256 KiB in a turn of its own each millisecond** | Chosen. Those turns are logged, so all copies take the same bytes whatever the app does, and the log holds none of them |

The ledger keeps the pieces, and its two copies and the request share them. Only the first 64 KiB count towards a service's digest, since that is computed on the live thread.

Three rules of the HTTP client assumed short bodies. No byte could leave after the lease that the call began with, so leases are now renewed. Five seconds without an answer started a second request, so moving bytes no longer count as silence.
And a server that refused a body and hung up looked like a broken connection, so the host now reads its answer.

## Answers
| Option | Verdict |
|---|---|
| Gather the parts in the ledger, and give the app one payload | That turn has the same page faults, and the body is held twice |
| Send the body to followers as a bundle is sent, and log its hash | The fastest, and off the live path. But the log would no longer be enough to rebuild a session, in recoveries, saves and replay |
| **Each part is a turn** | Chosen. The others were reasoned about, not built |

Parts carry a chained digest, so a new source goes on where the last one stopped. Otherwise an answer that took longer than a stay would never arrive.
They go at the pace of a client's backlog, which backs off when followers' reports are late, and at most one each millisecond.

Sharing that pacer had a fault, which the simulator found in 2 seeds of 2,000 (1000002038, and 1000005080 with `--harsh`). While it paced, the source counted as catching up, and excused slow followers.
An app that fetched one long answer after another kept a voter that needed three cores. Only backlogs count now.

Three other seeds ended with a suspended session whose effects waited behind a long answer. That stays, and is documented: to go on calling, a source would have to hold 256 such answers.

## Measurements
`audit/time_bodies.py`, on a debug build, with three hosts on one shared machine, their files in memory, and no delay on any link. Each figure is from one run, so it is a guide and no verdict.
The session and a neighbour each had 500 inputs a second, from a client that looks every 2 ms.

| | Rust | C | JavaScript | Worst input of the three, ms | The neighbour's |
|---|---|---|---|---|---|
| No calls | | | | 8.3 | 7.8 |
| A short call, of 200 in a row | 1.4 ms | 1.6 ms | 2.1 ms | 11.4 | 8.1 |
| 1 MiB up | 14 ms | 13 ms | 13 ms | 8.6 | 5.3 |
| 1 MiB down | 239 ms | 234 ms | 240 ms | 8.9 | 7.5 |
| 64 MiB up | 0.51 s | 0.47 s | 0.50 s | 18.1 | 12.3 |
| 64 MiB down | 2.84 s | 2.73 s | 2.71 s | 16.0 | 8.9 |

JavaScript was expected to be the worst, and is level on long bodies, since its runtime gathers the parts in C. The worst gap was between the directions: a megabyte came down 17 times slower than it went up,
because the pacer began at 2 MiB/s. Answers now begin at 16 MiB/s. In one run with Rust a megabyte then came down in 88 ms and went up in 39,
on a machine so busy that everything else took longer than in the table.

The pacing alone allows 64 MiB up in 0.26 s and down in 2.05 s. Going faster would take a larger share of the links from inputs.

## Left alone
- An unanswered body is in the ledger, which is sent whole with each base and each delta sync, and is not counted in a host's memory. Nor is a long answer that a source holds.
- An upload begins again at each move, so one that outlasts every stay never ends. It is reported as stuck.
- An answer is read whole before its first part is logged.
- Of 1,400 fresh seeds, two ended in a wrong refusal, and neither is explained. Both pass now that failover's timeouts have changed their course, which shows nothing.
  In 1000010294 a session that had been closed, and whose first disks were put back, was called lost. No call was under way.
  In 1000010387 a client was told that it was behind, 0.3 s after a takeover that had taken 1.4 s. Parts go ahead of a backlog and share its rate, which may be the cause.
