Fixed. **H902: A stalled log disk ends a busy host.**

**Promise:** Q21, Q41 ("takes sessions again once the disk recovers").

**Faults needed:** 72 sessions in one process, each logging 7 Mbit/s, and a stall of the log's sync of about 18 s. The case raises `limits.cores`.

**Harm:** the host exits with 2: "1073736377 bytes are waiting for the log's disk". It is a clean exit, and I did not look for any loss.

**Cause** (by reading, unless it says otherwise): 16 MiB for each session (`crates/protocol/src/member/consensus/writes.rs:10`) against 1 GiB for the process (`crates/store/src/log/queue.rs:79`); `crates/host/src/live/mod.rs:104` ends on that error.

**Runs at 193c9407:** 4 of 4. The control (40 sessions) passed 2 of 2.

**Fix:** a host counts the unsynced log of all its sessions. Beyond 512 MiB its followers drop entries and its sources stop running turns.

**Cost:** a quiet session then waits too, until the disk has caught up. The store's limit of 128 MiB for one batch is unchanged.

Found by a review of the code and the journal, and then reproduced.

## Test
`audit/cases/run stalled_disk_ends_a_busy_host`. Line numbers above are those of `193c9407`.
