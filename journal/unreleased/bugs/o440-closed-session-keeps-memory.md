*This is about commit `b38d524f`, which [was never released](../README.md).*

Fixed. **O440: a closed session's memory could be held for longer than 25 s.** No release had this.

## How it showed
`sessions_open_grow_fall_quiet_and_close_over_imperfect_links` failed in one of three runs of CI. Hosts held 765 MiB, where 306 are allowed.

## Cause
A closed session's copies can stay for 20 s. [Memory that is kept for the next base](../../cheaper-bases.md) then stayed for 8 s more. In six repeats it went 18 to 26 s after the close.

## Fix
It is kept for 3 s.

## Cost
A donor whose bases are over 3 s apart now takes fresh pages for each, so a base can cost more than was measured with 8 s. Keeping only the memory of open sessions for longer would bring that back, and was not built.

## Left alone
The part of a base whose donor was lost is kept for 15 s, even if its session is deleted meanwhile.
