# Clients, terminals and live data, after the fixes

A model that had written none of the fixes read them, and tried them on real processes beside the release `58693543`, mostly on four shared cores.
It found no loss of acknowledged data, and no wrong output.

## Found

- [T3320](../bugs/t3320-station-starves-a-far-watcher.md): a watcher at a station loses many transient outputs on a long path. The release has it too.
- [O3321](../bugs/o3321-page-takes-an-answer-for-another-app.md): the page takes a service's answer for another app's output. It is new.
- [O3322](../bugs/o3322-first-live-input-is-dropped.md): `afresh` drops a token's first live input if that is dependent. It is new.

## What held

- Video of 5 Mbit/s missed nothing in 40 moves at round trips of 30 and 60 ms, and missed frames in one of 20 at 100 ms. The release did in 2, 6 and 9 of 20.
- With up to 20% of packets lost, or cuts of up to 0.35 s, a watcher missed nothing.
- On a path that suddenly became 0.2 to 1 s longer, no stream was given up for good. Video of 1.7 Mbit/s could stay starved for 20 s or more from 0.4 s on, as it could in the release. T3320 may be the cause.
- 256 JavaScript headsets at one station went through moves, restarts from positions, frozen and killed stations, a killed host and a restart of all hosts. Every output was right and in order, `missed` was exact, and all were served at the end.
- JavaScript and C# watchers kept exact numbers while a cluster was upgraded one process at a time, raised and restarted. A client that expired after the raise kept its numbers.
- Clients of a suspended session ended with `refused` after restarts, a killed station, a killed host and frozen hosts, and with `serving` after the resume.

## Left

- Jobs under a quota of processor time were not tried, since no control group was made.
- The fixes to calls, jobs, secrets, closes and restores were only read. So was the Rust client, apart from its use in terminals.
- When their station is killed, 256 headsets were served at the other after 0.1 to 5.6 s, and were refused meanwhile in about half of the runs. The release took 0.1 to 1.9 s, and refused in a quarter. With 64 it took under 0.8 s.
  The machine was overloaded and one process ran all the headsets, so this needs a quiet machine. In one slow run the station opened no connection for 1.3 s, which a full queue of its listener could explain.
- A round trip of 0.8 s to every host caused four or five moves in 30 s, and none in the release. Each build ran twice. At 0.6 s there were none.
- A new connection to a suspended session still reports `serving`, a moment before `refused`.
- By reading: a page that joins afresh never sends if the app has no overlays, until it is reloaded.
