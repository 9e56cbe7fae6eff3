Fixed. **O2604: after an outage, a watcher was given transient outputs that were as old as the outage.**

Found by a model, on real processes at `58693543`. After a cut of 6 s, a watcher got 13 overlays of that age.

## Cause
The lifetime of 0.4 s applied only to outputs that waited in front of the stream. Pieces in the stream were repeated at any age.

## Fix
The source gives the stream up, and begins another, once nothing has been reported for the lifetime and two round trips. Clients accepted a new stream already.
The lifetime alone would not do: on a path of over 0.4 s every stream would be given up before its first report. For the same reason, a report for a stream that has been given up lengthens the round trip.

## Cost
A path that suddenly becomes 0.4 s longer can lose the outputs that were under way. Until a stream's first report a round trip is taken to be 1 s, so an outage that begins then can leave outputs 2.4 s old.

## Tests
`audit/cases/run O2604`, and the story `what_was_sent_as_an_outage_began_is_not_shown_after_it`.
