Open. **T2473: a session that takes seconds to start can move once for no reason.** Nothing is lost.

## Cause
Its client has been complaining since its first second. The complaint still stands when a follower becomes hot, so the source hands over as `Unheard`. Why the client was unserved for so long after the first turn was not traced. It was seen only on crowded cores.

## Test
CI has none. [T2471](t2471-slow-source-called-unheard.md) says how it was found: `a_source_that_slows_down_is_left` showed it in about one run of ten, with twelve copies on four cores, before that test let the start pass.
