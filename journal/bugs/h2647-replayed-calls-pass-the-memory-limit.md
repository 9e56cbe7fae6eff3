Fixed. **H2647: a host that replays calls with large bodies takes about twice its limit on memory.** Four apps of 0.4 MiB had each uploaded 30 photographs of 8 MiB, and no host had taken 100 MiB. A restarted host took 427 to 511 MiB, with a limit of 256.

- **Trigger.** One restart, or a follower that was frozen.
- **Cause.** `Machine::finish_turn` leaves a call's body out of `outcome.weight`. So `ORDER_EMITTED_BYTES` and `MOST_UNRELEASED_BYTES` in `member/projection.rs` do not count it, and only an order's fitted length bounds a replay.
- **Fix.** The weight that an entry records includes its calls' bodies, so an order ends with the entry that passes 4 MiB. A copy is given no more while two such orders are open, or while over 32 MiB of bodies await the commit. On a host that is short of memory it has one order at a time. The weight that holds a client's inputs still leaves calls out.
- **Cost.** No format changes, since only the ordering reads that number. Entries that an earlier release wrote are bounded as before, until they are trimmed.

Found by a model, on real processes at `58693543`. The peak depends on how far the sessions' replays overlap. The case first restarted one host and allowed 1.5 times the limit, and passed by chance in one run of five. It now restarts each host, and allows only the limit.

    audit/cases/run H2647
