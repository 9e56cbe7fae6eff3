# The labs of a fleet: one secret, rejoining, and the bare path

Labs know each other by one shared secret, talk over Noise, and authenticate every datagram between link emulators. A lab that has died rejoins through the first machine, and stays silent until its hosts can serve.

## The problem

The first machine sent the run's root key, as plain JSON, to whoever first claimed a machine's number. Any caller with another scenario ended the run. A machine that lost power was gone for good, so no fleet run could show a host
returning from a real power cut. And nothing said how much of a pause was the machines' own.

## Authentication

| Option | |
|---|---|
| TLS, with certificates made from the secret | rustls is in the tree already, but has no pre-shared keys, and one connection cannot be split between a reading and a writing thread without a lock. Not tried |
| **Noise `NNpsk0`, with `snow`** | Made for a shared secret, and each direction needs only a counter. It adds 18 crates to the lock file |
| Encrypt the emulators' datagrams too | What they carry is QUIC, so it would hide nothing |
| **A keyed BLAKE3 hash on each datagram** | Otherwise anyone can feed an emulator false link loads, or make a dead machine seem alive. It takes 1.5 µs for 1,200 bytes, 3.7 for 4,000 and 8.4 for 59,000, at each end |

A recorded datagram can still be repeated, and effects reach the sink over plain HTTP. Both take an attacker on the path, who could fail the run by dropping packets anyway.

## Rejoining

The ground dates the end of an outage from the first datagram that it hears. A lab starts its emulator before its hosts, so a plain restart would end the outage, and its excuses, while no host was up. The emulator
of a lab that rejoins is therefore mute until its hosts listen and the faults in force have been applied to them.

Directories are named after the run, so hosts find what a power cut left. A lab that is merely killed still has its data removed: keeping it would leave gigabytes behind after every crash. Its hosts come back with empty disks.

The first machine lets a lab in only once the old one has been silent for 4 s. It cannot go by the connection, since a power cut closes none.

**What failed.** With eight fleets running at once, the older test of a dying machine left a session refused. We first suspected rejoining. In fact its load had begun 3 s late against the sky, and at that time the machine holds two members of one crew.
Killing it at 18.9 or 19.6 s into the load did the same, and at 16, 17.5 or 18.2 s did not. The refusal is right. The new tests run apart from the older ones, and the one that empties disks gives each host a machine.

## The bare path

It uses UDP, and an answer covers all earlier probes. Over TCP a lost packet would cost a retransmission, and a higher bare path flatters the product. For the same reason its first minute comes before any host has started.
