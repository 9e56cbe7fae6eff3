Fixed. **T16: a pause or cut of the successor for about a second stopped a healthy session until its planned handover.** Its clients were refused as `overloaded`, and nothing was lost. The tenth fix of [T6](t6-refused-for-good.md) brought this in.

## How it showed
Found by a tester of that fix, on three real hosts with wide links and 500 inputs a second. The successor alone was cut off for 1.1 s, or paused for 1.2 s, and the session then served nothing for 24 to 30 s.

## Cause
The source stops its turns if its successor's log would not cross before it is out of reach (`source/stranding.rs`). It took the whole fault for the time that the few entries of the next answer had needed, and multiplied that pace by all that were left.
One such estimate was enough to stop it, and it stayed stopped although the successor caught up at once.

## Fix
- No pace is measured over a time in which the follower was lost.
- The estimate must hold for 1 s without a break. It is allowed 1 s more, so a log that really is too wide is stopped no later.
- Turns start again once the successor is streaming, if over 10 s of reach are left. So a wrong estimate costs only the time that it needs to catch up.

## Cost
A session whose log is too wide can be refused more than once before its source sets. In the last 4 s of reach, a source stops if no host that stays has been streaming for 1 s, where it was the last 3 s and at once.

## Tests
The story `a_short_cut_of_the_successor_does_not_stop_its_source` fails without the fix. The tester's cut of 1.1 s and pause of 2.5 s now pass on real hosts. `log_fills_a_link`, in `audit/cases/run T6`, shows that the source still stops when it must.

## Attacks
A tester repeated the cut of 1.1 s and the pause of 2.5 s on real hosts, and then cut the successor off for 0.7 to 3 s at a time, 0.4 s apart, until 10 s before the source set. No client was refused, and the successor took over.
