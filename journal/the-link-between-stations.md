# The link between a site's stations

Outputs now go to the headset's station with their note, and wait there until both stations have synced the mark. For that the stations must hear each other sooner than by way of a satellite. Until now they had no address.
This entry is about the link, the threads and the disk. The rules are in [the protocol](../docs/protocol.md).

## Finding each other

| Option | |
|---|---|
| Addresses in the signed configuration | Every running cluster would need an `apply` to gain anything, and a station that moves needs another. Not built |
| A flag with the other's address | Nothing gains by default. Kept as `--link-to`, for address translation and the lab |
| Hosts report the address that they see | That is the outside of any translation, and the wrong socket. Not built |
| **Each station gives its own address, through the hosts** | Chosen. It is sound because an address is only a hint: both ends prove their credentials, and a wrong one costs only the old latency |

A station gives its address only while a link is down, once a second and whenever a host connects. Both ends call, so a firewall need only let one through.
If it listens on every address, it gives the one that the kernel would use towards a host. That is wrong for a station with a separate site network, which needs `--link`.

Stations' certificates lack the key usage for servers, so the standard check refuses a station that is called. Issuing new ones would have left existing clusters without a link. The caller checks the callee as a host checks a caller, and compares the identity afterwards.

## Threads

A vouch must pass from one station's sync to the thread of a headset at the other.

- The thread that syncs sends the vouch itself, and releases whatever waited only for that sync. Handing it to the thread that talks to hosts would add a wake-up, and that thread also makes handshakes.
- One thread reads the link, and wakes only the headsets' threads that have something released. That is one hand-over. A connection from each of those threads to the other station would spare it, but cost a packet for each thread and sync. It was not built.
- Held messages are under the same lock as the records, so a grant or a close cannot come between the check and the release. No thread is woken while that lock is held, and none syncs with it.
- The word of a release goes to the source with the next tick's inputs, and so costs no packet. It then comes up to a tick after the stations' answers. Without a short wait for it, the source would send every message twice.

The lab's checker is given the time of the release, and not that of the packet's arrival.

## The disk

Four writers at once on one ext4 disk without a journal, each writing 200 bytes and syncing, for 15 s while the machine was compiling. One run, in ms:

| | p50 | p95 | p99 |
|---|---|---|---|
| Appending, and then rewriting the header, as before | 0.38 | 1.19 | 4.15 |
| The same within a file of zeros | 0.29 | 0.93 | 4.03 |
| That without the header | 0.28 | 0.85 | 4.05 |
| One direct, synchronous write | 0.28 | 0.89 | 4.13 |

So the file's growth costs a quarter of a sync, the header next to nothing, and the tail belongs to the disk's other users.
Replacing the file was worse. The thread that syncs made the new one (0.8 to 1.6 ms) and deleted the old one (3.2 to 4.9 ms, with `discard`), and every output at the site waited.

Now another thread makes the next file at its full size, and it does so by writing over the last but one. A frame's checksum already included its file's number, so old frames are not valid there. Nothing is deleted.
The first attempt only reused files, and so gained nothing for the first 4 MiB. Filling a file at each start would slow every start, so the first file is left after 256 KiB instead.

**Not explained:** the prototype's single holds of 170 to 340 ms. Deleting a file behind the freeing of a base fits, but that was not reproduced. A hold now ends after 50 ms, though the output then still waits for the sync.

**Left alone:**
- The header is written with each sync, which is one of its two writes. Writing it less often would spare a request, but after a power cut more lost frames would pass for a torn write, and not for damage.
- Frames are written under the lock. That took 0.01 ms at the median and 0.16 at p99.9.

## In the lab

The addresses that stations give each other would bypass the emulator, so the lab sets them. Each station has one more terminal, and those of a site reach each other in 0.1 to 0.15 ms. That is an assumption for two machines on one switch.
A relay thread that has no core of its own may sleep for 0.25 ms without watching its sockets, so on a small machine the link is slower than that.

## What went wrong

- **A station aborted when the other restarted.** A host closes all of a station's connections with its first, since lanes cannot move between them. On the link that also closed the new connection, which was then closed again. The case that restarts a station found it. The link now treats its peer as a host treats a host.
- **The first cases waited for 50 dropped messages.** Once a source tried a station that releases nothing only every 300 ms, that took 15 of their 20 s, and the station that was killed probably held nothing. They now wait for 10, and freeze the other station before the kill.
