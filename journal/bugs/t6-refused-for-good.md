Open. **T6: sessions are refused for good, with their state out of reach.** In some drawn skies a session never reopens, and in others overload is not
contained.

## How it showed
Found by the independent review of `171906a`.

With `statite dry-run --draw N` at `171906a`:

| Draw | Load | Refused for good | Of those, out of reach | State never refused |
|---|---|---|---|---|
| 30 | 1.75 | 0 | 0 | 40% |
| 69 | 1.40 | 0 | 0 | 17% |
| 77 | 1.20 | 2 | 1 | 33% |
| 100 | 0.90 | 1 | 0 | 27% |
| 165 | 0.89 | 2 | 1 | 35% |
| 180 | 0.48 | 0 | 0 | 87% |
| 189 | 1.17 | 11 | 10 | 20% |

## Cause
In draw 100 a delta sync had no deadline, and was not booked on the links. In 77 and 165 a session is stranded just after a handover, with both other
voters on a plane that leaves. The others have no diagnosis.

## Fix
None has been tried for this row. Fetches have since been given a deadline for H11, and both cases still fail. Left to try: book delta syncs on links,
and do not hand over until a majority can reach the next hosts. Real runs need skies in which a plane is out of reach within seconds of setting.

## Cost
None.

## Tests
`audit/cases/run drawn_skies_strand_sessions` has `refused_for_good` and `not_contained`. Each is expected to fail for as long as any of its draws
does.

One run of a draw says little, since any change to the protocol shuffles it. Draw 100 refuses from 0 to 8 sessions for good at `171906a`, with 8 different seeds, and from 3 to 8 after the changes to repair and recovery.
Draws 48 to 200 refuse 50 sessions for good at `171906a`, and 54 after them. The 101 of those below a load of 0.8 refuse none for good, but have 14 refusals where they had 3.

Draw 165 is really worse. It loses a host, which raises its load to 1.41. Over 40 seeds it refused 3.5 of its 10 sessions for good, and now refuses 5.2. The cause is [R6](r6-voter-waits-for-its-base.md): at the commit that
fixed it, taking out the priority of repairs gave 3.7 again. Repairs start all at once and go before the successors' bases. Queueing repairs among themselves is left to try.

Draws 0 to 47 are no worse than at `171906a`, and up to a load of 1 none of them has a refusal.

## Attacks
None yet.
