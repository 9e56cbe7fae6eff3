# Pieces of a base travel beside QUIC

## The problem
A base's pieces went on one QUIC stream. That stood in the way of three things.

- **A mark.** `quinn_udp` sets the TOS byte of every packet itself, which overrides a mark on the socket. A mark on the whole connection would also put heartbeats behind the logs, and a transfer ends after a second without one.
- **Several routes.** One connection takes the slower route's packets for loss.
- **Cost.** QUIC was about 1 s of the 2.6 s of processor time that a base of 256 MiB took, with packets of 1,500 bytes.

## Options
| Option | Verdict |
|---|---|
| A connection for each route, and one for requests | Not built. Five handshakes for each pair of hosts, at the same cost for each byte |
| One connection that tolerates more reordering | Not built. Real loss would be found late on every route, at the same cost |
| Seal a whole piece once, and cut it up afterwards | Not built. AES-GCM is over twice as fast on large blocks, but one forged packet would spoil a piece |
| Packets of our own, sealed with a key exported from the connection | Kept, as [parcels](../docs/formats.md#parcels) |

QUIC still does the handshake, checks credentials, finds the MTU and carries requests. The window and the pacer are those that the streams use.

## What it gained
Release builds went through the seven losses of `repair_takes_too_long` side by side, once, on a busy machine. These are seconds of processor time over all hosts, sampled by thread.

| | Fetches begun | Socket threads | Cutting and packing | Unpacking and writing |
|---|---|---|---|---|
| A QUIC stream | 41 | 23.4 | 8.5 | 16.5 |
| Parcels | 55 | 15.7 | 10.4 | 14.0 |

Some fetches were refused or given up, so this is no cost for each base.

## Mistakes
- The last part of a parcel is short, so it crosses a route that drops all the others. Counting it as progress would hide a small MTU. Only full parts count.
- A test expected an urgent base to use four routes equally. Each route is paced 1.2 times faster than its share, so three carry nearly all of it: 4.1, 3.7, 3.3 and 0.4 MB.

## Left alone
- A parcel stays on the route that it began on. If logs then fill that route, its transfer waits, and fails after a minute.
- A route that reorders packets causes some needless repeats.
