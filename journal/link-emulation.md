# Link emulation

## The problem

Windows, delay, jitter, loss and shared capacity have to be imposed where the runtime cannot see or bypass them,
without root. The product's main number is a pause of about 5 ms, and latency may exceed light time by 2 ms in all. An
input crosses four emulated paths before it is served, so whatever the emulator adds to one is paid four times.

## What was ruled out without building it

- **`tc netem` in network namespaces** needs root or user namespaces, which many containers forbid. It also shapes
  an interface, where we need one queue for each of 6,400 links, on paths that change as the sky turns.
- **A shim inside the host's socket layer** would be the cheapest, but then the code under test emulates its own network.
- **One relay socket for each pair of parties** would be millions of sockets for 1,600 hosts.

What is left is a relay with one port for each lane. All of 127.0.0.0/8 is loopback, so each party gets an address.
`IP_PKTINFO` tells the relay which address a packet was for, and lets it send from the sender's. QUIC sees ordinary peers.

## Measurements

`cargo run --release -p statite-emulator --example precision -- PACKETS_PER_S BULK_MBIT MACHINES [LIVE_THREADS]` at
353a847, on a 32-core virtual machine with no build running but a load average of 6 to 8 left over from builds. "Added"
is the time beyond a hop of 3.6 ms, from just before the send to the kernel's stamp on the arrival. Each row is a single
run of 3 s, so the medians can be trusted and the tails only roughly.

### How a thread waits

All three were built (353a847, chosen with `WAITING=watch` or `spin`), and the losers removed in 01cc21f.

| | Load | Added µs: p50 | p99 | p99.9 | Relay's cores |
|---|---|---|---|---|---|
| **Nap**: sleep through waits under 250 µs, and let arrivals lie | 200,000/s and 2.3 Gbit/s, 6 threads | 67 | 1,155 | 4,463 | 4.1 |
| Watch: wake for every arrival and delivery | the same | 55 | 731 | 2,923 | 5.0 |
| Spin | the same | 16 | 25,183 | 34,079 | 11.0 |
| **Nap** | 10,000/s, 1 thread | 67 | 173 | 923 | 0.38 |
| Watch | the same | 70 | 215 | 1,640 | 0.52 |

Napping works because the kernel stamps each packet as it is sent: the relay can read it late and still deliver it on time.
Watching had the better tail in one pair and the worse in the other, so the tails decide nothing, and processor time does.
I expected spinning to be the precise option. Its median is, but its tail was the worst by far. I did not find out why;
a thread that never sleeps gets no preference from the scheduler when it shares a core, which would explain it.

### What each precaution buys

Each row changes one line of the same commit.

| 10,000 packets/s, 1 thread | Added µs: p50 | p99 |
|---|---|---|
| As built | 67 | 173 |
| With the default timer slack of 50 µs | 123 | 414 |
| Timing a packet from when the relay reads it, not from the kernel's stamp | 217 | 632 |

| 2.3 Gbit/s of bulk in one flow | Delivered | Relay's cores |
|---|---|---|
| Packets that were sent with segmentation offload stay together | 2,296 Mbit/s | 0.57 |
| Each is queued and sent by itself | 919 Mbit/s, and the socket overflowed | 1.02 |

### A wrong guess: the cost of a packet

I planned on 2 to 3 µs for each packet. It is about 12 µs on this machine, spread thinly over the kernel's UDP path; the
relay's own functions are under a tenth of the profile. Two threads fell over at 157,000 packets/s, with 45 ms added. So one
thread carries about 80,000 packets/s, and the default went from a third of the cores to half, at most six. This is why the
record has the relay's own lateness and overflows: past that rate, a run measures the emulator.

`sendmmsg` is not used. Each packet needs its own source address, the safe wrappers give a whole batch one, and entering the
kernel is a few percent of the profile.

## When the lab disturbed its own measurement

With the 24 sessions of `scenarios/farm.toml`, the report's own "load late" and "links late" passed a millisecond at p95.
The lab had a sleeping thread for each session and six for live packets. On this virtual machine a wake-up costs the waker
25 to 50 µs, so hosts paid for the relay inside their sends, and the kernel then often left the woken thread in a queue.

So a load thread now drives several sessions (a6e52af). With 16 cores or more, load and live threads each take a core and
poll, and the lab starts everything else, hosts included, on the other cores. This is the spinning that lost above, with the
one difference that nothing shares its core. Latency still runs from when an input was due until the client has the answer.

Each row is one run of 5 to 10 s on 32 cores, with builds suspended. The first counts only waits for inputs as load
lateness; the others count the client library's timers too. Hosts were being changed between runs, and were near saturation.

| Load threads, live threads | Sessions | Load late, ms: p50 | p99 | Links late, ms: p50 | p99 | Lab's cores |
|---|---|---|---|---|---|---|
| Sleeping: 24, 6 | 24 | 0.12 | 1.93 | 0.12 | 2.58 | 6.7 |
| Sleeping: 4, 6 | 24 | 0.16 | 2.88 | 0.16 | 3.06 | 5.7 |
| **Polling: 4, 6** | 24 | 0.00 | 0.11 | 0.00 | 0.07 | 11.8 |
| Polling: 3, 4 | 24 | 0.00 | 0.30 | 0.00 | 3.66 | 8.8 |
| The same, off the disk's core (81a22a8) | 24 | 0.00 | 0.15 | 0.00 | 1.11 | 8.9 |
| Polling: 3, 4 | 16 | 0.00 | 0.11 to 0.12 | 0.00 | 1.5 and 2.4 | 8.2 |
| Polling: 3, 6 | 16 | 0.00 | 0.10 | 0.00 | 1.27 | 10.1 |
| **Polling: 3, 4, off the disk's core**, three runs | 16 | 0.00 | 0.10 to 0.11 | 0.00 | 1.1, 1.4 and 12.7 | 8.3 |
| Sleeping: 2, 2, as a fleet's ground on four cores | 8 | 0.08 | 1.60 | 0.07 | 2.13 | 2.0 |

- **Sharing threads without polling** saves a core and does nothing for the tail.
- **The top cores were the wrong ones.** All the disk's interrupts go to the last core here. Its relay thread was preempted
  1,200 times a second, and the others about ten times. The lab now takes the cores that have had the fewest.
- **The links' tail is not solved**: the p99 of 0.07 ms was seen once. I guessed that a busy host saturated one thread, but
  each spent only 12 to 20% of its time sending, and more threads barely helped. The hypervisor took 0.4 to 3.8% of the time
  of the relay's cores, against 0.2 to 0.6% of the load's, which is enough to set a p99. Only the relay wakes sleeping cores,
  those of the hosts, so that may be why. I have not shown it.
- **Checkers that yield their core every 0.1 ms** made nothing better. Median latency above the floor went from 5.2 to 5.9 ms
  on the four cores, and from 7.7 to 9.4 ms with 16 sessions, in a pair whose second run had company. It was not kept.

The numbers of threads [have since been cut](lab-cost.md).

## Queues

A link's queue is one atomic number, the time at which it will be idle. Threads of both lanes share it and never wait for
each other, while their packets do.

The obvious way to cross several links is to book each for the time at which the packet will get there. That is wrong: a
booking 20 ms ahead makes a packet that is at the link now wait 20 ms. Adding up every link's present backlog is wrong too,
since a burst that queued at the first link is already smooth at the second. So a packet enters each queue when it leaves
the one before, and all its light time is added at the end. The only error is that a flow meets cross traffic a few
milliseconds early.

A fleet on one overloaded machine, with one lab frozen for 6 s, showed a flaw. Just after the thaw two sessions stalled for over a
second and lost their quorum, though neither had a member on that machine. I suspected the protocol, until the record showed
waits of 6.2 s on idle links. A thread had read the clock, been stopped, and then compared its old time with a link that other threads had
moved on; it then told the other machines of that "queue". The clock is now read after the link.

## Several machines

Relays exchange trunk datagrams that hold many packets, because real networks between virtual machines limit packets
long before bytes. Four relays on loopback, with two live threads each, carrying 200,000 packets/s and 2.3 Gbit/s:

| A packet may wait for company | Trunk datagrams/s | Added µs: p50 | p99 | p99.9 |
|---|---|---|---|---|
| **0.5 ms** | 23,702 | 65 | 1,101 | 4,651 |
| Not at all | 105,680 | 60 | 1,292 | 19,631 |

Waiting costs nothing, since a packet is shipped at once with the time at which it is due, and spends its light time on
the way. The receiver translates that time with an offset taken from the least delay seen in each direction, so the real
network's delay and jitter count towards the emulated ones. What remains approximate:

- If the real network is slower one way than the other, one direction is short and the other long by half the difference.
  Round trips are right.
- A path cannot be quicker than the real network plus the wait. The excess is recorded as lateness.
- Each relay has its own queue for a link. They tell each other their rates and backlogs. Each then takes what the others leave, or a fair share
  if that is more, and delays its packets by the longest backlog. The record adds up all machines' bytes, so any overfilling shows as use above 1.
  A fair share is kinder to a light user than one queue would be: it waits as long, but only the machines that overfill their shares lose packets.

### How soon the others hear

With one cell for each machine, every busy link is shared by tens of machines. At first a relay measured for 0.1 s, sent that within the next 0.08, and the receiver used it up to 0.1 later.
Two machines that began together heard of each other only [in turn](fleet.md#changes-before-the-600), after up to 1.4 s among 216.

| Option | Delay, by calculation | Datagrams a second, for 40 machines on one link | |
|---|---|---|---|
| As it was | 0.1 to 0.3 s, or 1.4 | 800 each | |
| Everything every 20 ms | 20 to 40 ms, or 0.3 s | 4,000 each | They cost the cores whose pause is being measured |
| Large changes at the next tick of 20 ms, and a large new load to every machine within 0.1 s | 20 to 40 ms, or 0.14 s | 800, and more while a base starts or stops | Chosen |

A large change is 4% of the link, or 3 ms of queue. Rates are still averaged over the last 0.1 s, because a paced base is uneven over less, so a step shows in full only after that. A backlog shows at once.
