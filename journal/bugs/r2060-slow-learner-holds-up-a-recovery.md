Fixed. **R2060: after a power cut, one slow host in range kept a recovery unconfirmed for over 5 s.** Nothing was lost.

Found by simulator seed 20000000014, when [O2081](o2081-call-is-sent-after-its-deadline.md)'s fix had changed its course. Calls play no part in it.

## Cause
The crew had set, and the only live host in range was five times too slow. It joined with an old base, and replayed for more than 7 s. A source that is out of range confirms its crew only if no member is in range, and this one counted.

## Fix
From 2 s after the time for objections, only a member that is hot counts. Turns still wait for a source in range, as after any confirmation from afar.

## Left alone
That host would have caught up sooner with a new base. Clients wait for it, or for the next host to rise.

## Tests
That seed, in `so_does_a_set_whose_app_calls_named_services`. `a_crew_whose_host_in_range_is_far_behind_is_confirmed_from_afar` tells it as a story.
