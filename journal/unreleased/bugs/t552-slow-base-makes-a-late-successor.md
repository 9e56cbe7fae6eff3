*This is about commit `b38d524f`, which [was never released](../README.md).*

Open. **T552: a successor whose base has come slowly can take over 4 s to catch up.** That breaks promise 13. It is mostly fixed: in the latest run one of 774 took 4.03 s, during a drain.

[Runs of the North Sea](../fleet-600-again.md) showed three causes, one after another. Dry runs have no contest for cores, and had shown none.

| Cause | Fix |
|---|---|
| Replay and delta syncs gave way to every other thread. Replay also waited for the live thread after each tenth of a second of log | Replay stops giving way after 1 s, and has eight orders in flight. A delta sync stops after 0.3 s |
| A base that took over 13 s was taken for the sign of a full link, where only a copy that needs 60% of a core took lines | A copy takes lines if replay would take over 1 s. With 2 s, one still took 4.2 |
| An early base went at 15% of its path, which is 18 s at 775 Mbit/s. A heavy session's lines for that long took over 4 s | It goes at 45 MB/s, or half of the path if that is less |

`after_a_slow_base_lines_are_taken_only_if_replay_would_be_late` tests the second. The other two have only those runs.
