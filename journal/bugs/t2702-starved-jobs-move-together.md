Fixed. **T2702: sessions whose jobs starved each other all moved to the same host, every 6 s, for ever.** Nothing was lost.

## How it showed
A model found it on real processes. Four sessions each needed 0.55 of a core for jobs, on a host with two cores. Each moved 9 times in 60 s of a still sky, and stayed starved.

## Cause
All were starved from the same instant, waited the same 5 s, and read the same report of a peer's room. Nothing remembered that the move had not helped.

## Fix
A host sends away one such session in 5 s. One that is starved on its new host too stays for 30 s, by [the back-off](../one-judge-of-moves.md) that every slow source has.

## Cost
A host with many starved sessions sheds only 12 a minute. Two hosts can still each send one to the same peer at once.

## Test
`audit/cases/run T2702`.
