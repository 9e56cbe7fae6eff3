Fixed. **R225: a recovered crew that had set could stay unconfirmed for over 5 s,** if the only live host in range would not join it. Nothing is lost, and no operator is needed.

## How it showed
Simulator seed 945, at `b49e69e8` with members' ticks aligned. A learner had one more entry than the recovered log, and so joined only a confirmed crew.

## Cause
A crew was confirmed from out of range only once a host had declined its source. That source handed over just before it was done. Its successor invited the dead hosts first, for 0.7 s each.

## Fix
The crew is also confirmed from afar if no member is in range when the 2 s for objections are over. Turns still wait until a source in range has listened to clients and asked the service ([R904](r904-set-crew-never-asks-the-service.md)).

## Cost
More often, the stations grant a recovery before clients can object to it. Their objections still stop its turns.

## Test
`a_crew_that_no_host_in_range_joins_is_confirmed_from_afar`.
