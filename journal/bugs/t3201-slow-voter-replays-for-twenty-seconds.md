Open. **T3201: 20 s after a power cut, a slow voter still has no hot copy.** Nothing is lost, and the other two voters have theirs.

- **Trigger.** Two sessions of 256 MiB have a voter on a host from which a source had moved as too slow. It has saved no base of either. After a power cut both wait for an operator, since their stations have lost records.
- **What the trace shows.** That host replays both logs from their start. One copy is hot after 18.2 s, and the other is not when the run ends. The voter neither takes another's state nor is replaced, although a transfer takes 0.9 s.
- **Cause.** Not found. By reading, a copy that cannot keep up is rebuilt only after 20 s (`LEAST_LIFE` in `member/projection.rs`), which is all the time that the simulator allows.

Found by the simulator, with `statite sim --seed 52048` at `4770087c`. Later changes have redrawn that seed, and no story shows it yet.
