Fixed. **R909: A source that dies as it confirms a recovery leaves its successor "behind the stations".**

Found by the tester of recovery and stations.

## How it showed
After a power cut that harmed no disk, the source died between the confirmation's two entries. The session waited for an operator, with a false report of loss.

## Cause
The successor kept the log's rank from before the crew was confirmed. It then had its own commits noted, and took those marks for proof of a loss.

## Fix
`Confirmation::follow` takes the rank from the crew once that is confirmed. It costs nothing.

## Test
`audit/cases/run source_dies_as_it_confirms`.
