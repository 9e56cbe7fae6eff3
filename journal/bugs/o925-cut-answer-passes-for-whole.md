Open. **O925: An older app takes a cut answer for whole: a regression.**

**Promise:** Q65 (no call or handler is ever changed), Q61.

**Faults needed:** an app that does not import `answer_is_cut`. Four connections break in mid-body, or a body is over 64 KiB.

**Harm:** the app gets status 200 and `torque 12` for `torque 1250`, or 65,536 of 70,000 bytes. **bf8c219 passes the same script** (one run): it repeats the call and gets the whole body, or gives 502.

**Cause** (by reading, unless it says otherwise): `crates/host/src/service/http.rs:29,170`; `crates/host/src/service/answer.rs:52-53`; `crates/protocol/src/source/effects.rs:109-111`.

**Runs at 193c9407:** two forms 5 of 5 each. The control (three breaks) passed 5 of 5.

**Fix to try:** give a cut body only to a module that imports `answer_is_cut`. The case `ordinary_services:a_large_answer` demands the opposite, and must change with it.

Found by a review of the code and the journal, and then reproduced.

## Test
`audit/cases/run cut_answer_passes_for_whole`. Line numbers above are those of `193c9407`.
