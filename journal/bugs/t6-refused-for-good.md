Open. **T6: sessions are refused for good, with their state out of reach.** In some drawn skies a session never reopens, and in others overload is not
contained.

## How it showed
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

After the changes to repair and recovery, draws 100 and 165 are worse, with 6 sessions refused for good in each, and 77 has none. Why has not been
traced. Draws 0 to 47 are no worse than at `171906a`, and up to a load of 1 none of them has a refusal.

## Attacks
None yet.
