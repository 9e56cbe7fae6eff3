# A third voter that replays, or one that only logs

A crew member that is neither successor nor standby needs no live copy. Without one it saves 256 MiB and a third of the app's compute. But under a
moving sky it will soon be one or the other, and must then load its base from disk and read back the log since.

Both were built, behind the setting `witness_replays`. These are four runs in this order, at `37d6c91`, on 32 cores:

    statite run scenarios/source-loss.toml --duration 75s --seed N --set hosts.protocol.witness_replays=…

| Seed | Third voter | Pause p50, p95, ms | Above the floor p99, ms | Catch-up p50, max, s | µs per input under load | Memory, in states |
|---|---|---|---|---|---|---|
| 21 | **Replays** | 6.5, 11.6 | 5.3 | 0.35, 1.46 | 164 | 3.75 |
| 21 | Only logs | 8.5, 15.0 | 10.7 | 0.66, 2.16 | 160 | 2.97 |
| 22 | **Replays** | 5.9, 10.1 | 5.5 | 0.48, 1.34 | 164 | 3.80 |
| 22 | Only logs | 8.5, 20.3 | 9.7 | 0.59, 1.48 | 156 | 2.95 |

No run had a refusal or a wrong answer.

**It replays.** I expected logging alone to save a tenth of the cost, and it saved 2 to 5%: most turns that a witness skips, it replays or leaps over later.
The pause was 2 ms worse, probably because those bases and logs are read from the disk that acknowledgements wait for, though I did not trace it. A third hot copy
is also slack, for the day that the standby fails together with the source.

The price is memory. Logging alone would meet the target of 3.5 states under any sky, and replaying just misses it on the farm. It was not compared under windows of real length,
where a witness stays one for longer and would save more.

The loser was removed in `e1667ff`.
