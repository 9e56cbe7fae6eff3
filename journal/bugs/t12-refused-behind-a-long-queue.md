Open. **T12: a client is refused with no fault if its own traffic fills a long queue on a slow link.** Promise 11 forbids that. Nothing is lost, and the refusal ends by itself.
It could happen before, and the fix of [T4](t4-no-answer-behind-a-backlog.md) has made it more common.

## How it showed
Found by a tester of the fix of T4.

A client offers, or asks for, about 6 s of its link's capacity at once. Each row is one run, but for the first.

| Link | Queue | Refusals before T4's fix | After it |
|---|---|---|---|
| 1 Mbit/s up | 2 s | None in three runs | 1 to 3 in each of four |
| 1 Mbit/s up | 1 s | 2, with 4 handovers | 7, with 4 |
| 4 Mbit/s up | 1 s | None, with 4 handovers | 10, with 8 |
| 4 Mbit/s down | 1 s | 2, with 3 handovers | 6, with 3 |
| 10 Mbit/s down | 1 s | 1 | 2 |
| 10 Mbit/s up | 1 s | None | None |
| 4 Mbit/s, either way | 0.1 s | None | None |

## Cause
Each end keeps up to 256 KiB in flight, however slow the link (`crates/protocol/src/stream.rs`). Below about 6 Mbit/s, that delays hellos or their answers by over 350 ms.
The client takes that for a fault, and behind its backlog no new input is served in time. The handovers were not traced.

## Fix
None has been tried.

- Left to try: start with a small window, and let it grow only while round trips stay short. That would slow the first burst after a handover.
- Not chosen: to count any acknowledgement as an answer, which is T4 again. Nor to have the source advance its echo whenever inputs arrive, since a link that is cut ahead of the queue would then go unanswered for over 2 s.

T4's fix stays, since a fault that is met with silence breaks the customer's promise, and a needless refusal does not.

## Cost
None.

## Tests
`audit/cases/run slow_link_with_a_long_queue` is the first row, and is expected to fail. Its control is the last.

## Attacks
There is no fix to attack.
