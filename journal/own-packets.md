# Packets of our own on the live path

While a live connection between hosts or stations loses and delays nothing, its messages travel in sealed packets that repair nothing. At the first gap or late report, QUIC takes over.

## What the transport cost

The plan was to remove packets that only acknowledge, wake-ups for QUIC's timers, and the polling of idle connections. So those were counted first, with temporary counters, in `cost.toml` with three sessions.
These are for each second, on a shared machine, where a round took in about two ticks.

| | A source | A follower | A station's thread for hosts |
|---|---|---|---|
| Sends that carry a message | 1,990 | 324 | 278 |
| Packets in those | 3,060 | 324 | 278 |
| Sends that only acknowledge | 23 | under 5 | under 5 |
| Wake-ups for QUIC's timers | under 5 | under 5 | 31 |
| Connections flushed with nothing to send | 473 | 143 | 215 |

**There was nothing to remove.** Acknowledgements already wait for the next message, a flush is one system call for each peer, one call reads up to 16 batches, and idle connections are not touched.
What remained was the work for each packet. In the live threads' profile `quinn` had 10%, encryption with header protection 5%, this crate 5%, and `bytes` 3%. Some of the allocator's 15% was theirs too.

## Options

| Option | Verdict |
|---|---|
| A whole transport of our own, with repair, a window, pacing and MTU discovery | Not built. It would write QUIC's hardest parts again, and change what happens on every lossy or thin link |
| Parcels | They keep no order, and wait up to 12 ms to report |
| The log in unreliable datagrams, repaired by Raft | Not built. One loss would make every session in the packet probe its follower, and forwarded copies need the lanes' numbers |
| **Own packets while the path is sound, and QUIC's streams for every repair** | Kept |
| `sendmmsg` across peers | Not built. Entering the kernel is 0.6% of the live threads, of the 10% that sending takes. It would also hold the first peer's packet until the last was sealed |

## How it works

- Every lane's messages have numbers, which [forwarded copies](far-handovers.md) already used. A stream can now say which number comes next. So a message may go by either way or both, and the receiver takes it only if it is the next.
- Every packet carries two numbers: the newest that has arrived, and the last that followed a gap or could not be delivered in order. The sender keeps a message until a report covers it with no new fault.
- A fault sends all that is unreported down the streams, one round trip after the next packet. That is when QUIC would repair it too. A last packet that is lost is sent again after the fastest round trip and 10 ms.
- Reports are timed against the *fastest* round trip. So a link with a standing queue of 6 to 10 ms stays with QUIC and its window, as does one that has lost a packet in the last 2 s. At most 1 MiB is unreported.
- A late report pauses for only 200 ms, since on a busy machine it mostly means that the peer waited for a core.
- A path that passes QUIC and drops our packets never answers a probe, and so never uses them.
- QUIC is pinged once a second and after every late report. So it still finds a dead peer, a restart, a new address and a smaller MTU, and keeps the connection from seeming idle.
- A key seals 2²² packets. Parcels end their connection instead, which a live connection could not afford every few minutes.

## What it gains

Two alternating pairs of `cost.toml`, 30 s each, on 32 quiet cores with under 1 s stolen. The commit is `9c7d7121`, against its parent.

| | QUIC | Own packets |
|---|---|---|
| Hosts, µs an input | 78.4, 80.1 | 74.0, 74.5 |
| Of that, live threads | 42.4 | 39.4 |
| Stations, µs an input | 24.2, 23.6 | 21.2, 20.5 |
| Latency p50, ms | 18.1, 18.3 | 17.6, 17.7 |
| Latency p99, ms | 20.9, 21.7 | 20.1, 20.5 |
| Control p95, ms | 8.4, 8.0 | 6.7, 6.7 |
| Longest pause, ms | 6.5, 7.1 | 6.6, 6.6 |
| Sends for each input | 1.62 | 1.75 |

So hosts cost 6% less, as [had been estimated](whole-ticks.md#what-to-try-next), and stations 13% less. `quinn` fell from 10% of the live threads to between 1 and 3. The ground links carry 3% more bytes.
The busiest live thread still runs 97% of the time: it does more rounds, with less in each, which is why there are more sends and less waiting.

`lossy.toml` ran once, for 30 s, with no run of the parent beside it. Every input was served and nobody was refused. Its pause p95 was 15.8 ms, beside a control of 18.3.

## What it costs

- A restart or a dead peer is noticed up to 26 ms and a round trip later, if only datagrams were flowing.
- Each pause sends up to a round trip's messages twice.
- Within one flush, lanes leave in the order of sending and not by priority. On a link with no queue that is a matter of microseconds.

## Left alone

- A client with a connection of its own keeps to QUIC. Its address may change, and its link is the likeliest to be thin.
- A message is copied once into its packets, and once more at the receiver if it spans several. A station's clients' messages are copied once more, by the code that packs them for either kind of packet.
- Parcels, envelopes and these packets each export and use their own keys, in a dozen lines. Their nonces and lifetimes differ.

## The stations and the clients, afterwards

A station's time is the kernel's. In the thread that syncs, `fdatasync` has 59% and all our code 14%. The thread for hosts spends over a third of its time in going to sleep and waking others. Only fewer syncs and wake-ups would change that.

Each kind of client ran once for 6 s, with two sessions on a busy machine. So these show only that no path is far worse than the others, for small inputs or large.

| Cores for two clients | 4,000 inputs a second, of 80 and 1,200 bytes | 300 a second, of 60 kB |
|---|---|---|
| The Rust client at a station, with the lab's work | 0.11 | 0.11 |
| The Rust client with its own connection, the same | 0.12 | 0.11 |
| A WebSocket's client in the lab | 0.10 | 0.08 |
| All of the stations' processes, for that | 1.0 | 0.6 |

The thread that serves headsets has no function of ours above 1%. Half of it is the kernel's, and mimalloc had 7% before the thread got [the cache](block-cache.md).
