Partly fixed. **K7: some runs failed a safety check, and the explanations were never proved.** Each has been run again, and no bug of the product was found. The failures of the long haul and the audit did not recur, and remain unexplained.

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
The records of those runs are gone, so their causes cannot be proved. [The new runs](../past-runs.md#runs-that-failed-a-check-of-safety) show what is enough to give three of the failures.

- **`dense` and `plane-pass`.** Starved hosts, behind a relay that was a second late, failed the same checks with the same words. When such a run was given processor time after its load, every input was served and every final state was equal.
  The lab had stopped too soon to tell a waiting input from a lost one.
- **One emitter.** Stopping a machine's relay for 1.2 s made packets of an old term arrive up to 0.9 s after a later term's. The checker now knows when each left its host, and all had left over 0.1 s before the later term's first.

## Fix
On one machine the lab waits for a session until that has had no receipt for 45 s, so it gives up on one that another's backlog is starving. The new runs used `941a3cf`, which waited while any session was being served.
That has been undone, because a tester showed that it put no limit on one session's starvation.

The checker called promise 4 broken if a record ended between the acknowledgement that ends a refusal and the first receipt. It now calls it not tested, but only if that acknowledgement came in the record's last 2 s.

**Still open:** the four failures that did not recur. Without their records nobody can prove a cause. And a run whose hosts or relay stay starved still ends with inputs that it cannot account for, and does not call promise 4 kept.

## Cost
A run with a backlog lasts until that is served.

## Tests
`a_minute_behind`, in `audit/cases/handovers/backlog_hides_the_end.py`, holds every host to an eighth of its load. Without the wait it failed with "the session never showed its final state".

`dense_on_two_cores`, beside it, runs a small `dense` on two cores that cannot carry it. It decides nothing, since how far hosts fall behind
depends on the machine. At `171906a` promise 6 was reported as broken, with "the session never showed its final state", as it was then. That shows
that a backlog is enough to give that failure, and not that nothing else did. With the wait it ran twice, on a very busy machine. In one run all 1,439,845 inputs were served, the last 158 s late, and
promises 4 and 6 were kept. In the other, promise 4 was left unchecked, and why was not traced.

`a_record_that_ends_between_an_acknowledgement_and_its_receipts_leaves_them_unchecked` failed without the checker's fix, and `receipts_that_do_not_follow_a_reopening_within_two_seconds_are_lost` has its bound.
No test can show a failure that does not recur.

## Attacks
The longer wait was read for a run that never ends. Only a receipt prolongs it, and only the final input falls due after the load. `a_minute_behind` passed on a heavily loaded machine.
A tester found that one wait for all sessions was not as strict, since it no longer bounded how long one of them was starved, and it was undone.
