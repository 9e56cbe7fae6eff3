Fixed. **O904: A closed session serves again.**

**Promise:** Q88, Q99.

**Faults needed:** 1: farm/2 is down during a close that exits with 0; hosts go back; **only farm/1's** disk is replaced. 2: close and restore; the copy's hosts are frozen; the original's go back; both stations are emptied; `resume --accept-loss`.

**Harm:** 1: the closed session serves **with no operator**, which is worse than the documented limit (that needs `--accept-loss`). 2: the original acknowledges a note beside its copy, without `--copy-will-never-run`, although three hosts are silent. In the run that I read, it stopped when they returned.

**Cause** (by reading, unless it says otherwise): `crates/protocol/src/source/life_cycle.rs:81,342` (one station records a close); `crates/protocol/src/source/stations.rs:253`. 2: probably `crates/protocol/src/station/refill.rs:84`, which claims whole coverage, so `crates/admin/src/names.rs:217-222` sees no gap.

**Runs at 193c9407:** form 1, 5 of 5; form 2, 4 of 5 (the miss was on overloaded cores). Controls passed 5 of 5.

**Fix to try:** `any` to `all`; exit with 1 from a close until every station has it; no whole coverage without `init`.

Found by a review of the code and the journal, and then reproduced.

## Fix
The first form now waits for an operator, by the fix of [R901](r901-one-station-hides-a-rollback.md).
The guess about the second was wrong. `resume` took any mark as proof that a station would know of a close, but an emptied station takes a mark from the very disks that were put back. It now needs a whole record.

A close that only one station has recorded can still be undone if that station is put back on an old disk together with the hosts. That is what is left of R901.

## Cost
If every station has lost its record while hosts that could hold a copy are silent, `resume --accept-loss` also needs `--copy-will-never-run`.

## Test
`audit/cases/run closed_session_serves_again`. Line numbers above are those of `193c9407`.
