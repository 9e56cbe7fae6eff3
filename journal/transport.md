# The transport

## The problem

A host has dozens of connections and turns its loop about 2,000 times a second, inside a budget of 20 µs per input over all
hosts. Three further needs do not fit a stock QUIC stack:

- nothing may leave for a client after the lease has ended, retransmissions included;
- a base must cross a link at 2.5 Gbit/s with 1% loss;
- a peer that was cut off, restarted or below the horizon must be talking again well inside the 2 s allowed for a whole failover.

All figures come from `cargo run --release -p statite-net --example transport`, on loopback through a delaying relay, with 1,500-byte packets,
one run each. The machine (32 virtual cores) was busy with builds, at a load average of 25 to 50, unless a line says otherwise. The stock
settings can be selected with `STATITE_STOCK` in ff3dd0a, and were removed in 56d9e86.

## No runtime

`quinn-proto` is driven by the thread that runs the protocol. `quinn` itself would bring Tokio, whose timers tick at 1 ms, and a
hand-off between threads for each packet. That was not built: the table below shows that one extra wake costs more than all the rest.

| Processor time of the host for one 900-byte datagram and its answer (load average 3) | Bare UDP | QUIC |
|---|---|---|
| One client, a packet every millisecond | 70 µs | 112 µs |
| Twelve clients, in bursts every millisecond | 12 µs | 34 µs |
| A thread that never sleeps | | 14 µs |

I expected about 15 µs in the first row, and on seeing 112 went looking for a bug. The profile was flat, with no function of ours or
`quinn`'s above 2%. The bare UDP control explains it: on this machine a thread that has slept for a millisecond runs everything several times
slower. The first row is also unsteady: on the busy machine bare UDP gave 24 and 60 µs, and QUIC 71 and 107.
So cost is decided by wakes first and packets second, and has to be won above the transport, by batching. The endpoint's part is
to add no wakes of its own: it touches only connections that have work, a `Waker` makes no system call unless the thread is asleep, and an idle
endpoint has no timer.

## Congestion control

Gbit/s for one base of 256 MiB, or as much as arrived in 3 s, offered at 2.5:

| One way, loss | Cubic | BBR | Ours, stock acknowledgements | Ours | Ours, load average 7 |
|---|---|---|---|---|---|
| 3.6 ms, none | 1.60 | 1.57 | 1.86 | 1.94 | 2.49 |
| 3.6 ms, 1% | **0.019** | 1.47 | 1.56 | 2.15 | 2.41 |
| 28.8 ms, none | 1.18 | 1.09 | 1.80 | 2.31 | 2.42 |
| 28.8 ms, 1% | **0.005** | 0.75 | 0.87 | 1.32 | 1.45 |

At 1% loss Cubic would need two minutes for a base over one hop. BBR survives, but has to find a rate that the sky already states, and a
controller that holds packets back cannot carry datagrams that must leave now or never. So rates are set from above, and fed to the streams by a
token bucket. The window starts wide open, ignores loss under one byte in eight, and otherwise falls to what the last round delivered. This is
not fair to other traffic, and is meant for links that the cluster has to itself.

Asking for fewer acknowledgements helps bulk under loss. On the live path it made no difference that these runs could show (32 against 36 µs),
since answers carry the acknowledgements anyway. A base costs about 0.6 s of processor at each end. The long lossy path stays short of
its rate; the likely cause is the 32 MiB stream window filling behind repeated losses, which I did not confirm.

## Finding a peer again

Time from the end of an outage to the first message through, over 3.6 ms, for 16 outages of 0.5 to 2.6 s:

| Median, worst | QUIC's back-off | Fixed intervals |
|---|---|---|
| Partition, a message every 20 ms | 27 ms, 35 ms | 30 ms, 37 ms |
| Partition, one message and then silence | 511 ms, 2 s | 43 ms, 67 ms |
| Host killed and restarted | 48 ms, 59 ms | 51 ms, 57 ms |
| Host rises while being dialled | 561 ms, 2 s | 59 ms, 88 ms |

I had expected probes to matter in every row. They matter only to a sender that has gone quiet, because with an open window each new message is a probe.
A restart is quick in both columns because the key for stateless resets is derived from the host's credential. A host that does not answer is dialled
afresh every 150 ms, with earlier calls left open; resending the first packet would have been cheaper, but would count the whole wait as the first round trip.

The benchmark's first outages were multiples of 150 ms, in phase with the dialling, which flattered the last row (46 and 54 ms).

## When a host rises

Handshakes run on the live thread, and all the clients of a site dial a rising host in the same instant, when it is already voting for their
sessions. With 27 callers, the host's longest turn took **37 ms** of processor time (median of nine, load average over 50). I had guessed at 10. Callers now
queue and are let in one at a time, and the longest turn is **2.4 ms** at one a millisecond. The interval is 2 ms, to leave the thread half free. A thread for
handshakes would remove the rest, but `quinn-proto` finishes them inside the connection, which would have to change threads.

## Datagrams that cannot go stale

Client traffic travels in QUIC datagrams, and the protocol above repeats what is lost, so the lease gates every packet. Datagrams bypass the window. One case
remains: QUIC sends little to an address that it has not validated, keeps the other datagrams, and has no call to drop them. After a client changes
address they would leave a round trip late. The link notices leftovers at the end of a flush, and later builds their packets and throws them away, which
to QUIC is ordinary loss.

## Tokens are certificates

The first plan was a signed token sent as a connection's first message. That needs a second signature format, a state in which a connection is open but
its peer unknown, and it shows each host a secret that the host could reuse. A token that is a key and a certificate needs none of these, at the
price of being about 480 characters long. Making 1,600 credentials takes 0.19 s.

## What the tests found

With an MTU of 60,000, the padded first packet overflowed a 14-bit length in `quinn` and panicked. Packets are now at most 16,000 bytes.
