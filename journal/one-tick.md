# One tick and one connection for a station's clients

A station's headsets are served by event loops. Each loop sends its clients' inputs once a millisecond, over one connection to each host, and notes what comes back with one write.
The lab's load uses the same `Hub`. The change is `4902ff30`.

## The problem

Each headset had a thread, a socket and its own connections, and its thread was woken for every input. That cost a station 35 to 46 µs an input.
Each client also kept its own millisecond, so a host with 18 sources was woken at 18 different times in each.

## Choices

Only those in bold were built.

| Question | Options |
|---|---|
| Whose connection is it? | The station's existing one would put its own thread in the way of every message, and one thread cannot carry 65 headsets. The first headset's would end for all when that token did. **One more of the station's for each loop,** told apart by its ALPN. A plain terminal has no credential, so its headsets share the loop and the tick, and keep their own connections |
| Who checks a token? | The station alone would let one stolen credential open every session of its site. **The host,** from a signature that is tied to the connection, as a renewal's is. Proofs are paced like handshakes |
| Which layer knows? | A list of sessions' messages in the protocol would have to be imitated by every simulator. **Only `net`.** The host sees the same clients as before, and its code did not change |
| How are packets filled? | One message for a whole tick is lost with any packet. Whole messages in each packet leave packets of different sizes, and each then takes its own system call. Padding those wastes the link. **A message is cut where a packet ends.** With 16 sessions, a thread made 0.8 calls to send a millisecond, and 2.1 while they kept moving |
| What wakes a loop? | Every readable socket, which is 4,000 times a second for each headset. **Only the tick and the hosts,** while it is busy. After a tick with nothing to send, an input leaves at once |
| Which library? | An async runtime has timers of a whole millisecond, and wakes for every socket. **`mio`** says which sockets are ready, and the sleep is one `ppoll` |
| How many headsets to a loop? | 24 took 0.75 of a core on a crowded machine. **16** |

## What it gains

All of these are single runs of 8 to 15 s, on 12 cores of a machine whose load average was over 100. So they say something of cost, and nothing of latency.
The tick, the connection and the loop were not measured apart.

| Reference headsets on WebSockets | µs of stations for each input |
|---|---|
| Before: 16 on two stations | 34.6 |
| After, in a debug build | 16.7 |
| After: 24 on one station | 8.2 |
| After: 65 on one station. Every input was served, but seconds late, since hosts and lab did not fit those cores | 4.8 |

The roofline is one read and one write of TCP for each headset and tick. At an estimated 10 µs for the two, that is 2.5 µs an input. No function has over 8% of the loop's profile.

**Hosts gained nothing from it alone:** 76 µs an input before and 81 after, in one pair of debug runs. The trial before it had suggested a gain of 10 to 20%. The load's threads went from 1.03 cores to 0.74, and the relay's from 1.05 to 0.94.

On a quiet machine, in one run each at `eaeac121`, the farm's median was 4.45 ms above the floor on WebSockets and 3.96 in the lab's own stations.

One polling thread offered the load of 24 sessions with 0.35 of a core, and the relay's three needed 0.32 to 0.59 together. Hosts were short of cores in those runs, and so sent fewer packets.
The farm polls on eight cores for the two, so most of the lab's cost is still waiting.

## A wrong guess: the write

[Stations had made stalls more frequent](what-stations-cost.md), and the suspect was a client's write to a file that is being synced.

| 15,000 writes of 220 bytes, on ext4 without a journal | p50, µs | p99.9 | Worst |
|---|---|---|---|
| Appended, and synced every 10 ms, as a station does | 9.6 | 141 | 490 |
| Over a file that was written before, and synced likewise | 6.7 | 79 | 437 |
| To a file that is never synced | 5.8 | 63 | 117 |
| To a mapping of such a file | 0.2 | 2 | 94 |

In `perf trace` of a load thread, the longest write took 1.7 ms, and the longest wait for a lock 19 ms. `parking_lot` now and then hands its lock straight to a waiter, which may have no core.
The station now uses the standard mutex, which a running thread can always take back. In one trace of 15 s each, waits of over 1 ms went from five to none. Another trace afterwards still had one of 5.9 ms, and the traces do not say which lock it was.
The file was left as it is. A file system with a journal may be slower, and was not tried.

## The pause of clients that are not at a station

The guess was right here. A source dropped a round trip's worth of held messages at the fence, and its successor's first message waited for a new note.

| Option | |
|---|---|
| Wait for the notes before the fence | The same round trip, earlier |
| The old source goes on sending for a round trip, and the successor waits as long | It changes the lease, and delays clients that are at a station |
| Note the fence's position in advance | It is not committed yet |
| **The successor is given the held messages and the stations' answers, and sends each in its own term once it is noted** | Everything is late by one hop, and nothing is shown sooner than before |

In a story with hops of 4 ms, such a client's pause went from 10 ms to no more than the 5 ms of a client at a station.

## Small and large inputs

One client, with one run of 3 or 4 s for each.

| | On a WebSocket at a station | The library, with its messages held |
|---|---|---|
| 50,000 inputs of 16 bytes a second | Keeps up, at 8.4 µs of the station each | Keeps up |
| 200 of 64 KiB | Keeps up | Keeps up |
| The most of 64 KiB, from how long 2,400 took | About 430 a second | About 240 |

The limit is the window of 256 KiB for each round trip, which is twice as long where receipts are held for a note. It is 19 times the reference load at least, and the window also paces the burst after an outage, so it stays.

The worst gap in cost was in `Session`, which woke its thread for every input. `crates/client/examples/stream.rs` measures it, here in two alternating pairs:

| Inputs | µs in `send`, before | After | µs of the other threads, before | After |
|---|---|---|---|---|
| 4,000 of 64 bytes a second | 53, 44 | 26, 33 | 26, 28 | 20, 21 |
| 20,000 of 16 bytes | 24, 21 | 14, 12 | 8.3, 8.6 | 4.1, 4.5 |
| 100 of 64 KiB | 149, 179 | 148, 216 | 473, 442 | 486, 461 |

## Left alone

- QUIC holds 1 MiB of datagrams for each flush, which is now for all of a connection's clients. If over four send a whole window at once, the rest is dropped, and repeated like any loss.
- A `Session`'s thread holds its lock while it calls the kernel, so `send` can wait for that.
- A source with held clients sends both stations a note for each session and commit, and each answer is a whole record. One list for each round would do.
- The host copies each input out of its packet. A slice would let one stalled session keep every other's packets in memory.
- A host gives no answer to a token of another site on a station's connection. The station has refused those already.
- The lab's headsets send once a millisecond by their own clocks, so their inputs wait for two ticks. A real one need not.
- A lab client has a socket of its own only if the scenario aims a fault at clients' packets. Such a fault that is injected later hits a whole connection, or nothing.
