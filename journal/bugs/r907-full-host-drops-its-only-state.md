Open. **R907: A full host gives up the last copy of the old state.**

**Promise:** Q24 ("what is left is kept and can be saved"), Q8.

**Faults needed:** a follower that is behind is being sent a base, and its log's disk fills. Both other disks are lost before the base has come. The space is then freed.

**Harm:** nothing can be saved. Without the full disk the old notes can.

**Cause** (by reading, unless it says otherwise): `crates/protocol/src/member/mod.rs:478-483`.

**Runs at 193c9407:** 4 of 5. The control passed 5 of 5.

**Fix to try:** give the old state up only if that makes enough room and no other host can take the place; otherwise stay out.

Later, it showed in one run of two.

Found by a review of the code and the journal, and then reproduced.

## Test
`audit/cases/run full_host_drops_its_only_state`. Line numbers above are those of `193c9407`.
