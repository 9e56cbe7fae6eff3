Open. **O906: One voter's tombstone deletes what a majority acknowledged afterwards.**

**Promise:** docs/life-cycle.md:72 ("only from a majority"), Q5, Q89. The operator did ask for a deletion, and the output half admits this.

**Faults needed:** `close --force` reaches one voter and no station, and exits with 1. The other two serve on. The partition heals at a power cut.

**Harm:** 20 notes acknowledged after the failed command are deleted everywhere. The client gets `discarded`, and `save` finds nothing. The command had said "if they are running or restart, they go on serving it".

**Cause** (by reading, unless it says otherwise): `crates/protocol/src/node/recovery.rs:155-157,205` believes one reply.

**Runs at 193c9407:** 5 of 5. The control passed 5 of 5.

**Fix to try:** in a recovery, believe an uncommitted tombstone only from a majority or a station. Otherwise count it as an empty disk.

Found by a review of the code and the journal, and then reproduced.

## Test
`audit/cases/run failed_forced_close_deletes_later`. Line numbers above are those of `193c9407`.
