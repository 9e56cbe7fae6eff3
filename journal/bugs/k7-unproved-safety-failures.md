Open. **K7: some runs failed a safety check, and the explanations were never proved.** Each may have been the lab or the network, or may hide a bug.

## How it showed
Found by the independent review of `171906a`.

| Run | Promise | Explanation given |
|---|---|---|
| `dense` at `d58db16`, and [scaled down](../cells.md) | 4 and 6 | The run ended while sessions still had a backlog |
| `plane-pass` at `42f1744` | 4 | The same |
| `fleet-150-cells`, and [the plane pass on ten machines](../plane-pass.md) | 1 | The real network held packets of an old term |
| [`long-haul`](../long-haul.md), seed 2 | Outputs | The bug that `b02a951` fixed |
| [The audit's](../audit.md) F, J and N | | On that page |

## Cause
Not known. The lab stopped after a fixed wait, so it could not tell an input that is still in a backlog from one that is lost.

## Fix
On one machine, the lab now waits for as long as a session's backlog is being served, and gives up only after 45 s with no receipt. A fleet's wait is still fixed.

Only `dense` has been run again. Left to do: run each case again, with many processes on one machine where it had several machines.

## Cost
A run with a backlog lasts until that is served.

## Tests
`a_minute_behind`, in `audit/cases/backlog_hides_the_end.py`, holds every host to an eighth of its load. Without the wait it failed with "the session never showed its final state".

`dense_on_two_cores`, beside it, runs a small `dense` on two cores that cannot carry it. It decides nothing, since how far hosts fall behind
depends on the machine. At `171906a` promise 6 was reported as broken, with "the session never showed its final state", as it was then. That shows
that a backlog is enough to give that failure, and not that nothing else did. With the wait it ran twice, on a very busy machine. In one run all 1,439,845 inputs were served, the last 158 s late, and
promises 4 and 6 were kept. In the other, promise 4 was left unchecked, and why was not traced. No test shows the others.

## Attacks
The longer wait was read for a run that never ends. Only a receipt prolongs it, and only the final input falls due after the load. `a_minute_behind` passed on a heavily loaded machine.
