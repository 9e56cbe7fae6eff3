Fixed. **T2623: a queue that filled on the source's links to its crew got its clients refused.** Nothing was lost.

## How it showed
A model found it on real processes, in about two tries of three. The delay rose steadily to 1 s in 1.5 s, and the session stopped for up to 3.1 s. The same delay all at once cost 0.1 s.

## Cause
The source stretches its election timeout to fit its round trips, so nobody replaces it. The rule for limping sources should have moved it first, but needed three round trips: one to notice, one to ask the followers to time their own link, and one more to be sure that their report was recent.
While that queue fills, each round trip ends 2.8 times as long after the fault as it began. A trace in virtual time showed that the source knew all that it needed after 0.7 s, and then waited for the third.

## Fix
A follower that hears clients times its link to the other voter unasked, when a directive is 25 ms later than the last. The source waits for no further report once its own links are later than twice theirs, by 120 ms.

| Delay, and its rise | Longest wait before, over 8 phases | Refused | After | Refused |
|---|---|---|---|---|
| 1 s in 1.5 s | 3,479 ms | 7 | 771 ms | 0 |
| 0.38 s in 0.6 s | 2,234 | 4 | 711 | 0 |
| 0.5 s in 0.8 s | 2,317 | 6 | 707 | 0 |
| 1 s in 0.7 s | 1,942 | 1 | 1,284 | 0 |
| 2 s in 1.5 s | 2,173 | 3 | 1,608 | 0 |
| 1 s in 0.3 s | 1,822 | 0 | 1,822 | 0 |

## What was not done
The timeout still stretches. A cap at the source would not help, since its word reaches the followers no sooner than a fence. A follower could ignore a late leader by itself, which would also mend the last row.
But a source's own backlog can make it as late, and elections have no back-off that travels with the session. Neither was built.

## Cost
One ping and its answer for each late directive. If every link becomes late within a second or two of a quick ping, the session can move once in vain.

## Test
`a_queue_that_fills_between_the_source_and_its_crew_gets_nobody_refused` in `crates/protocol/tests/stories/late_links.rs` decides it. `audit/cases/run T2623` is the case on real processes.
