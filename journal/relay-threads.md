# How many of the lab's threads poll

**On 32 cores three relay threads poll in place of six, and they share nine sockets.** Hosts get three more cores, and the relay is more punctual than before.
The lab went from 12.5 to 9.4 cores on the farm, and from 14.2 to 11.6 in the plane pass. The aim was half, and that is missed.

## The problem

The lab took as many cores as the hosts. In `plane-pass.toml` hosts' threads waited for cores while six relay threads polled, of whose time a fifth was work.
There were six because of [K8](bugs/k8-lab-falls-behind.md): two had once fallen behind, and a thread had only the flows that the kernel's hash gave its one socket.

## The designs, side by side

One build (`4db01ef0`) had them all. Each row is **one run of 20 s** on an otherwise idle virtual machine of 32 cores, in this order, with 24 s stolen over all twelve. No plane passes in so short a run.
Times are in ms, at p50, p99 and p99.9. *Lab* is in cores, and includes the stations that run in it, which took 1.5 to 2.6. *Work* is the relay's without idle polling, with its busiest thread's share.

| Farm | Lab | Work | Links late | Load late | Input above the floor |
|---|---|---|---|---|---|
| Six poll, a socket each (before) | 12.5 | 1.4, 0.69 | 0.00, 0.15, 0.74 | 0.04, 0.19, 0.36 | 5.5, 8.3, 10.1 |
| Three, a socket each | 9.5 | 1.4, 0.66 | 0.00, 0.13, 0.59 | 0.03, 0.19, 0.39 | 5.4, 7.7, 10.7 |
| **Three, sharing nine sockets** | 9.4 | 1.5, 0.66 | 0.01, 0.06, 0.15 | 0.04, 0.19, 0.33 | 5.1, 7.2, 8.9 |
| Two, sharing six | 8.5 | 1.4, 0.73 | 0.01, 0.11, 0.42 | 0.04, 0.20, 0.37 | 5.5, 7.7, 9.0 |
| Three sharing, and the load sleeps | 8.4 | 1.5, 0.68 | 0.00, 0.08, 0.17 | 0.07, 0.26, 1.53 | 5.2, 7.5, 9.7 |
| Relay and load both sleep | 7.3 | 1.6, 0.95 | 0.09, 35, 55 | 0.08, 0.29, 0.60 | 6.7, 141, 258 |

| Plane pass | Lab | Work | Links late | Load late | Input above the floor |
|---|---|---|---|---|---|
| Six poll, a socket each (before) | 14.2 | 1.1, 0.31 | 0.00, 0.05, 1.06 | 0.04, 0.85, 2.7 | 28, 789, 1,214 |
| Three, a socket each | 11.6 | 1.2, 0.60 | 0.00, 0.49, 1.54 | 0.04, 1.02, 3.0 | 19, 152, 219 |
| **Three, sharing nine sockets** | 11.6 | 1.3, 0.52 | 0.00, 0.07, 0.22 | 0.04, 0.85, 2.3 | 18, 154, 255 |
| Two, sharing six | 10.9 | 1.3, 0.68 | 0.01, 0.25, 44 | 0.04, 0.72, 2.3 | 14, 96, 155 |
| Three sharing, and the load sleeps | 10.4 | 1.5, 0.58 | 0.01, 0.09, 0.45 | 0.10, 1.77, 5.2 | 14, 69, 111 |
| Relay and load both sleep | 9.8 | 2.0, 0.74 | 0.05, 0.33, 85 | 0.09, 1.03, 3.5 | 13, 40, 66 |

The plane's inputs get quicker with every core that hosts are given, though that is also the order of the runs.

## What was kept

**Three threads.** That is the whole of the saving. By itself it made the plane's links ten times later at p99.
Both scenarios have about 100,000 inputs a second and cost the relay the same, though the plane has twice the batches. So above 120,000 there is a thread for each 40,000, and `dense.toml` gets five. That is an extrapolation. Neither it nor K8's run under faults was timed.

**Shared sockets.** A thread serves its own three. When they have nothing, it serves any socket that has not been served for 30 µs. By itself this saves nothing, and cuts lateness at p99.9 to between a quarter and a seventh.
Sending can wake an idle virtual core, which is slow, and the sender's other flows no longer wait for that.

**A load thread never waits for a checker.** A session's journal was a vector under a lock, which a checker of low priority could hold while it was preempted. It is now a channel. This came from reading the code, and was not timed by itself.

## What failed

**Spare threads that sleep until the pollers fall behind** (`6c3d0fa3`, `19c88cb8`, and the unreleased `b38d524f`). The relay fell 10 to 21 ms behind in [three runs of five](the-farms-tail.md#built-and-reverted).
By the code, a spare thread ran on the hosts' cores until it found no work at all, holding a socket nearly all the time. Each preemption stopped that socket for milliseconds, and the backlog woke more spare threads.
That was not traced. Now only a thread with a core of its own ever holds a socket.

**A relay that sleeps on its own cores**, with the checkers in its gaps (`9df161cb`). A sleep costs a timer and two switches, which took the farm's busiest thread from 0.66 to 0.95, and it fell far behind.

**A load that sleeps on its own cores**, with the checkers in its gaps under `SCHED_IDLE` (`8a267d9a`, reverted). It saves one core, and not two or three: waking doubles a load thread's work, from 0.25 to 0.5.
It also adds one to three milliseconds to the load's worst thousandth, and a pause is a worst case. The row above still had the journal's lock, which may be the cause. On a machine that is short of cores it is the better design.

**Two threads** keep up on the farm, but once fell 44 ms behind in the plane pass.

**Three threads under faults.** In `source-loss.toml` they dropped 108 packets, and in `faults.toml` they were 5.8 ms late at p99, both on a quiet machine. That is [K8](bugs/k8-lab-falls-behind.md) again.
So a scenario with faults keeps six, although a second run of `source-loss.toml` with three dropped nothing, and one with six was no better. The two plane passes ask for three, since their hosts are short of cores.

## Wrong guesses

- That six threads left a wide margin. On the farm one thread had half of all the relay's work, whether there were three sockets, six or nine. That points to one flow, which no number of threads can divide. It was not identified: on a farm of six sessions no flow had over a tenth of the packets.
- That the lab's own code is worth tuning. Its profile is flat. Two thirds of a checker's time is the app, most of the relay's is the kernel's, and the load's is mostly the client library.

## How far it is from its limit

| Cores | Farm | Plane pass | Work alone, farm and plane |
|---|---|---|---|
| Relay | 3 | 3 | 1.5 and 1.3 |
| Load | 2 | 4 | 0.5 and 1.1 |
| Checkers, with the disk's core | About 2 | About 2.5 | The same. The app must be run again |
| Stations | 2.5 | 2.0 | They are the product's, and not the lab's |

With no polling at all the lab would take 6.5 and 7 cores, which is only just half. Without its stations it is at 0.68 and 0.76 times what it was.

## Left alone

- Two load threads would do for the plane pass, and free two more cores. But each thread has its own connection to each host, so hosts would get fewer packets, and the load would not be the same.
- The threads that refresh routes and sample links run on the hosts' cores, and briefly hold locks that the relay needs.
- Packets that a fault's rule has split from their train are sent one by one, even when they are due together.
