Open. **T1403: since both stations note, the farm's median is 11 to 13 ms above the floor, and its pause can be 16 ms at p95.** The limits are 3 and 10 ms.

## How it showed
Found by the lead, while measuring what [R901's fix](r901-one-station-hides-a-rollback.md) costs. [The figures](../cost-of-the-fixes.md#both-stations-note) are of three pairs of runs.

## Cause
A source now holds each message for a round trip to both stations, and for their syncs. Before, the headset's station noted a message as it passed. The longer pause has not been traced. It came in the two runs whose machine waited most for its cores.

## Fix to try
Have the headset's station hold the message, and ask the other over the site's network. That saves the round trip, and leaves a sync.

## Test
`audit/cases/run T1403`. The round trip alone is over the limit, so it fails on any machine.
