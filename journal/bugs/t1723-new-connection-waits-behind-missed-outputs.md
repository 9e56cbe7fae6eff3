Open. **T1723: a client that returns on a new connection, to megabytes of missed outputs, waits for its new input's output with no refusal.** That took 8 s for 3 MB on 4 Mbit/s. The old outputs arrive meanwhile, and nothing is lost.

Found by the tester of apps and clients. It is another form of [T23](t23-returning-clients-unanswered.md).

## Cause
That fix noted the missed outputs when a refusal ended. A new `Client` has had no refusal.

## A fix that was undone
`07a82496` had a client that resumes from a position note them too, and the case passed. But a restarted terminal that needed 2 s to catch up was then refused, which promise 11 forbids, and the simulator's seed 36,894 failed.
On a link that is too slow for the missed outputs, either promise 10 or promise 11 is broken, since outputs must arrive in order.

## Test
`audit/cases/run T1723` is expected to fail.
