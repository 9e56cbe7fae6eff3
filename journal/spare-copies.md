# Repairing loss on the live path

With 1% loss to the ground, every second has some dozens of lost datagrams. Asking for one again takes a round trip, and every input behind it waits, so
the worst input of any second is one that was repaired.

- **Retransmission alone.** A receiver reports holes, and the sender fills them.
- **Spare copies as well.** Each datagram also carries the items of the one before, so one loss costs the wait for the next datagram, 1 ms.
  A client turns this on, both ways, after four separate losses in 2 s, and off a minute after the last. A clean link pays nothing.
- **Erasure codes** were not built. They would cost fewer bytes, but a group of four datagrams cannot be mended until the fifth has come, which is most of a round trip.

Four runs in this order, at `37d6c91`, on 32 cores:

    statite run scenarios/lossy.toml --duration 25s --seed N --set clients.spare_copies=…

| Seed | | Above the floor p50, p99, p99.9, ms | Control p50, p95, ms | Pause p50, p95, ms | Packets lost | µs per input |
|---|---|---|---|---|---|---|
| 31 | **Spare copies** | 5.9, 12.4, 22.8 | 5.4, 19.2 | 11.1, 19.5 | 19,677 | 162 |
| 31 | Retransmission | 6.1, 18.2, 29.4 | 14.9, 31.2 | 16.0, 28.3 | 16,467 | 170 |
| 32 | **Spare copies** | 5.8, 9.5, 16.5 | 5.5, 14.3 | 6.9, 14.1 | 20,321 | 170 |
| 32 | Retransmission | 5.6, 17.7, 28.8 | 14.7, 29.9 | 14.6, 32.0 | 16,076 | 148 |

**Spare copies won.** The worst input of a typical second is 5.5 ms late in place of 15. The price is bytes: by construction twice as many on the ground link, 14 Mbit/s for
a reference session. The report does not count those, but losses are a fixed share of packets, and they rose by a quarter. The cost in processor time is lost in the noise here, and was 10% in an
earlier pair with two sessions.

The way to turn them off was removed in `fb6be09`. Retransmission stays beneath them, for two losses in a row.

**Left alone.** Loss that comes from a full queue turns them on too, and they then add to it. That was suspected in one overloaded run of `crowded.toml`, and not shown.
Links between hosts have no spares: they lose a tenth as much, and a second near voter already covers for the first.
