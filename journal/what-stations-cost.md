# What stations cost

Nothing may be shown until a station has noted it. A station notes its own clients' messages as they pass. Any other message waits at the source for a round trip to the ground. This measures both.

These are three alternating pairs on a 32-core AMD EPYC with nothing else of ours on it, of `bf8c219` and `af7a7e7`, with no run to warm it:

    statite run scenarios/farm.toml --duration 90s --seed SEED --out DIR [--set stations.plain_share=1]

*Stolen* is the seconds for which the cores waited for real ones. The two runs with stations share one figure. Times are in ms.

| Seed | | Stolen | Pause p50, p95, worst | Control p95 | Above the floor p50, p99.9 | Stalls per session-hour | µs an input: hosts, lab |
|---|---|---|---|---|---|---|---|
| 41801, disturbed | No stations | 236 | 15.8, 24.0, 28.3 | 19.2 | 4.83, 24.9 | 1,691 | 138, 117 |
| | Noted in passing | 372 | 9.8, 19.0, 24.1 | 15.9 | 5.58, 19.3 | 4,624 | 127, 114 |
| | Held | | 10.9, 16.3, 16.3 | 15.4 | 10.48, 25.7 | 150 | 126, 122 |
| 41802 | No stations | 1 | 5.6, 6.4, 6.6 | 4.4 | 3.18, 5.8 | 3 | 123, 113 |
| | Noted in passing | 1 | 5.4, 7.7, 17.8 | 5.6 | 3.33, 7.0 | 114 | 120, 114 |
| | Held | | 10.8, 12.8, 13.0 | 7.0 | 9.63, 16.2 | 421 | 123, 123 |
| 41803 | No stations | 0 | 5.4, 6.4, 6.5 | 4.3 | 3.02, 5.7 | 13 | 117, 112 |
| | Noted in passing | 1 | 5.8, 7.3, 7.4 | 6.6 | 3.24, 6.9 | 163 | 120, 113 |
| | Held | | 10.7, 13.1, 13.1 | 6.3 | 9.74, 13.8 | 440 | 122, 123 |

Every run served all of its 8.6 million inputs, with no refusal. Each had only 19 to 23 handovers, and each was marked as failing the pause, the median and the completeness of its record, with or without stations. The demo passed, with a pause of 6.35 ms.

- **Noting in passing adds 0.2 ms to the median and about 1 ms to the pause's p95,** and no processor time that these runs can show.
- **Its tail is worse.** Stalls of over 10 ms are 12 to 35 times as frequent. They were not traced. The suspect is the station's write, which a load thread makes before it passes a message on, to a file that is being synced on the disk that all hosts share.
- **Holding adds 6.5 ms to the median,** which is the ground's round trip of 5.6 ms and its jitter. It also doubles the pause, which was not expected, since the pause is counted above the median. Probably the old source drops what it holds at the fence, and the successor must have it noted again. That was not checked.

[Both suspects were traced later](one-tick.md): the second was right, and for the first the traces point to a lock instead.

Runs of 90 s are too short for the stalls that come once bases have moved for a while.
