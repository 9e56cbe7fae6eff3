# Stations in the lab

Recoveries need stations, so `up`, `dev`, `demo` and `run` must have them with no further step. The lab must also measure both ways of noting, and inject faults into stations.

## Where the load runs

| Option | For | Against |
|---|---|---|
| Plain clients beside the stations | Nothing changes in the lab | Every emission waits for a round trip to the ground, which no headset does |
| WebSockets to `statite station` | It is what a headset does | The checkers lose sight of emissions: stale terms, repeats, and when each left its host. It also costs a thread for each client |
| The library, in a station that is in the lab's process | Emissions are noted in passing, on the real code and disk, and the checkers still see each one that the station passes | That station cannot be killed, and its cost is part of the lab's |

All three are built, and the third is the default. A site with separate stations gets one more in the lab if any session needs it. The alternative was to turn those sessions into plain clients,
but then adding one fault to a scenario would change every session's latency.

A station has one lock. Load threads take a site's stations in turn, so the two threads of `farm.toml` never share one. A load thread makes the station's `write` itself, as a headset's thread does,
and never waits for a sync. The station's own threads stay off the polling cores. Whether that `write` ever waits for the file system's journal was not measured.

In a fleet, one site's sessions can be on several ground machines. Keeping them together would make the largest site a limit, so such a site gets a station on each of its machines.

## One address, many sockets
The emulator took each address on the ground for one socket. A station has one for each cell and each headset. Gateways already assign terminals to ports, but each has 128 of the 8,190 terminals,
and 40 sites have 80 stations. So each station has a pool of just the size that it needs.

## The lab's headset
It is written from `docs/terminal-protocol.md`, and shares no code with the station. It runs on the load's threads, and changes station by the documented rules. It leaves out the pacing for slow links.
So these scenarios test the stations and those rules, and not the TypeScript library.

One run of `station-faults.toml`, cut down to two sessions of 16 MiB at the full input rate, on a machine with a load of 100 to 200: 20 faults, 2,079,975 inputs served, and no refusal.
The time to resume was 0.14 s at the median and 0.93 s at most. The stations cost 36 µs for each input. Its pauses and latencies mean nothing.

## A station's power cut
The lab kills it, and cuts each file of records at the length that its header gives as synced. That trusts the station's header, so it would not catch a missing sync, and it undoes no creation or rename.
Hosts have a disk that the lab can replace, and stations do not. For the same reason a station cannot have a full or slow disk here.

## Far handovers
A scenario that does not set `far_handovers` gets `"forwarded"` when it is read. The sky's own default is unchanged, since a stored cluster file may lack the key. Drawn dry runs are not read from a file, and are unchanged.

A host that was cut off from other hosts used to be cut off from the forwarders too, and so was the source. Stations also note, and the emulator cannot tell notes from copies. That rule would now stop effects
during a fault that has nothing to do with the ground, so it is gone.

## Left alone
- `statite plan --machine` has no figure for stations' cost.
- The emulator cannot tell a separate station's own bytes from its headsets', so `ground_growth` leaves such stations out.
- The console shows no stations, and has no button for their faults.
- The lab's sources each note at every station, so a site with a third station has more of that traffic than a real one.
