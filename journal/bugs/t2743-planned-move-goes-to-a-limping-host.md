Fixed. **T2743: planned moves went to a host that limped, left it at once, and returned.** Nothing was lost.

## How it showed
A model found it in the run of 600 sessions, where 33 of 191 sessions that had left a slow host were back within 65 s. With a successor that stalled for 80 ms in every 100, three sessions made 6 to 8 moves where three would do.

## Cause
A source left for stalls of over 20 ms, but a follower counted as limping only from 100 ms on. And a source that was about to set went to the advised host however it limped.

## Fix
A follower also limps if its stalls are long enough to make a source leave, and its reports are over 10 ms late on average. Without the average, one short stall would put off every planned move to that host.
In its last 1.5 s a source prefers any sound voter to an advised one that is not. A follower is not sound until the source has judged it, since the first version let a new source hand over on the first report, before its first tick.

## What was not done
The sky is not told. It would seed another host for each flicker of the verdict, which on busy machines is how [collapses begin](../not-collapsing.md). So the session still goes to the limping host if no other voter is in range.

## Test
`audit/cases/run T2743`, and `a_successor_that_limps_mildly_is_passed_over_for_a_sound_voter` in `crates/protocol/tests/stories/limping.rs`.
