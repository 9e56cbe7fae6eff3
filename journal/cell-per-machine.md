# One cell for each machine

The lab has a second layout, in which a few sessions have their clients, stations and hosts on one machine. Machines share only the links' capacity and the bookings of it.

## The problem

[The run of 600](fleet-600.md) paused for 51 ms, and a probe with none of the product in it took 31. One load paused for 9 to 11 ms on one machine, and for 42 on three. So more machines in the old layout could never show 10 ms.
The questions that remain at full scale are about links, placement and handovers, and those need no packet to leave its machine.

## How the cells know each other

The plain way is one cluster of 150 cells. We counted what that needs, and did not build it:

| | With 150 cells in one cluster |
|---|---|
| The emulator's addresses | 240,000 processes, with room for 40,958 |
| A site's stations | At most 8, and `hornsea` has sessions on 13 to 16 machines. The rest would have plain clients |
| A station's sockets | One for each cell, and it dials every host in range in each. About 300 stations need 45,000 terminals, with room for 8,190 |
| Bookings | Each process that holds a copy dials 149 siblings, one every half second, so 75 s of a stay of 118. It then sends 149 datagrams at once, twice a second, from its live thread |

All four come from the lab's number of cells. A real fleet of 600 sessions has 11. Changing the product for them, with one process of a host collecting all bookings, would have added a failover rule and half a second of delay that no user needs.

**Chosen: each machine is a whole cluster with one cell,** under the same sky and clock. It has its own stations, operator and addresses, so nothing grows with the number of machines but the bookings and the emulators' beacons. The report numbers the cells by machine.
The product's own limits were read and not changed: a cell's number has 16 bits, and the rest is the table above.

**Bookings go through the labs.** A host gives its environment the report that it would send its siblings, at the same times. Its lab sends that over UDP to the machines whose process of that host reported in the last 3 s.
A process's first report goes to all machines, and so does one every 5 s. The receiving lab collects reports for 50 ms, so that a process is woken once for many, and sends no more until the process has taken those. A frozen process would otherwise fill its socket.
This adds up to 75 ms and the network to a booking's age, where placement allows a second. Passing them all through the first machine was estimated at 50 MB/s of JSON, and was not built.

The price is that the layout does not show a station that serves a whole site, or what siblings' reports cost a host. The report says so.

## Which processes are started

A lab starts the hosts that pass over its sites during the run or in the 300 s after it. That was 28 to 40 of 1,600 for one site and a minute.
The first plan was to fail the run if any other was called. But placement may take a spare voter from anywhere within 20 ms, bookings go to the near ends of links, and an operator asks 16 hosts that are out of range.
So the emulator notes each process that is sent a packet, and the lab starts it. The report lists those that were started under load, since their first packet was lost.

A fault first starts all its victims, one at a time, so that none can miss it. That delayed the drain of a plane by 1.6 s on a busy machine.

## What failed on the way

| Failure | Cause | Change |
|---|---|---|
| Ten labs drove the load average to 700 | Hosts of an unsigned cluster dialled random peers for ever (O550) | That bug was fixed |
| Hosts panicked at their first report | The list of siblings was empty, and was rotated | Guarded |
| Three labs on five cores stalled for 6 s at a drain | Probably the 150 handshakes at once, on cores that were full already. One lab did not stall | A cell's hosts are drained one at a time. Its gain was not measured |
| Creating a session failed with "does not answer" | Under a large sky the operator had just been given eight sockets, and an emulated terminal is one | The lab's operator has one |
| Creation took 20 to 40 s, and then a station was over its second | Hosts compile at idle priority, and builds were running on the same cores | A late station is tried again before the load, since one slow machine would end the run |

**A wrong guess: small loads make small sessions.** At 20 inputs a second, a session still took about 0.35 cores of hosts and lab, and 1,800 packets a second. Ten labs with one each collapsed on five shared cores, and served 65% of their inputs.
All their 20,518 reports of bookings arrived. So the fleet cannot be rehearsed on one machine with real sessions, only the lab's own part of it.

**120 labs on one machine** met, agreed on the layout, and had all their hosts listening. They then filled the disk while creating sessions, at about 160 MB each, and were ended. So nothing beyond that point was rehearsed with more than ten.
A machine's `share.json` had 88 kB after 40 s, and 26 kB with gzip. We estimate 1 MB and 0.25 MB for 15 minutes.

## The one run at full load

**The layout has not run on many machines.** [Its first step](the-600-with-stations.md), a few sessions on one borrowed machine, missed 10 ms twice, so no more were borrowed.

[`benches/four-cells.sh`](../benches/four-cells.sh) ran once at 5398e35c: four labs on 8 cores each of one machine, with one disk. They had 16 full sessions in the North Sea, on links of 310 Mbit/s under a sky twice as fast, for 3 minutes with a plane drained.
**It failed** promises 8 and 9, and the check of the lab itself, whose relay was 10 ms late at p99. It served all 13.5 million inputs, with no refusal and no late successor.

| ms | Count | p50 | p95 |
|---|---|---|---|
| Pause | 42 | 15.3 | 51.0 |
| Switch | 42 | 13.9 | 26.7 |
| Control | 1,807 | 10.5 | 58.9 |
| Latency above the floor | 13.5 million | 11.5 | 27.6 |
| Bare path, before the load | 32 | 0.5 | 3.0 |
| Bare path, under load | 360 | 5.8 | 14.5 |

The control is as high as the pause, so these are not stalls of handovers. The hypervisor withheld 102 core-seconds, against 0 and 3 in the runs before and after. But the control is four times the bare path, so that may not be all of it.
The links were full at times, and one carried 1.05 of its capacity in its busiest second. One run cannot separate those from the shared disk and the cores.

All 20,144 reports of bookings arrived. Of 463 processes, none was started by a packet under load. The longest catch-up took 1.1 s. Hosts took 180 µs an input and the labs 122.

## The plan

`statite plan scenarios/fleet-cells.toml --machine cores=8,memory_gib=32,log_disk_gib=8,disk_gib=24 --machines 120` takes 14 s. The labs need no forecast in this layout.
It gives 397 cores for hosts, against 291 measured with 11 cells, because fewer sessions share each process's rounds. The busiest machine has 32 copies, 10 GiB of memory, 5.2 GiB of logs and 4.8 of bases. Its 7.1 busy cores at p95 are 127% of what is safe.
The prices were fitted to the other layout, before the live path was made cheaper.

Sessions are dealt heaviest first, each to a machine that has its site and room for it, or else to the emptiest. For 100 to 150 machines none has over 1.2 times the mean work, and the mean machine has at most two sites.

## Left alone

- In the `spread` layout the first machine still passes every notice to all of the ground. Here only the first machine gets them, to aim faults.
- Losing the first machine stops the run. The others then report what they have.
