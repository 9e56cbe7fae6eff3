Open. **R906: A final `lost` for intact data.**

**Promise:** Q7, Q50. Q24 does allow `lost` when two disks are gone.

**Faults needed:** a power cut, after which two hosts start before the disk with both of their directories is mounted.

**Harm:** within 3 s the client gets `lost` with `can_reopen: false`, and stops with its unsent inputs. Once the disks are mounted the session serves with all its data. Three such hosts give the reversible `suspended`.

**Cause** (by reading, unless it says otherwise): `crates/host/src/directories.rs:64,99` notices only one directory missing; `crates/protocol/src/node/recovery.rs:333-337`.

**Runs at 193c9407:** 5 of 5. Controls (one host, all three) passed 5 of 5.

**Fix to try:** make this refusal reversible until an operator closes the session, or refuse to start on empty directories without `init`.

Found by a review of the code and the journal, and then reproduced.

## Test
`audit/cases/run unmounted_disks_are_called_lost`. Line numbers above are those of `193c9407`.
