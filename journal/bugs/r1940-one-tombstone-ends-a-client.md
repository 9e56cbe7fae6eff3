Fixed. **R1940: after a forced close that reached one voter and no station, a client is told `discarded`, and the session then serves on.** That breaks promise 7: the client gives up its waiting inputs for good.

## How it showed
In writing [R1731's story](r1731-unseen-forced-close-gives-a-false-reason.md). Its guest was waiting when the other two voters' disks came back, and was never served. The simulator cannot report this, since its oracle accepts `discarded` after any request to close.

## Cause
Since [O906](o906-failed-forced-close-deletes-later.md), hosts and stations take one tombstone of a forced close for no proof. The host with that tombstone still answered clients with it.
The client believed that once no source had served it for 1.8 s, which a recovery can take.

## Fix
That host answers a hello only once the close is proven. Until then each hello makes it ask the stations and the other voters, at most every 0.2 s.
The stations' records of the close are proof ([R1941](r1941-one-station-ends-a-client.md) has how many it takes), and so are tombstones on most voters. It stores that it has one (`node/forced_closes.rs`).

Asking only the stations would leave clients waiting after a close that reached every voter while the stations were down. Asking only the voters would do so after the close of a session that had one disk left.

## Cost
The first client to ask a host after a forced close gets its answer one hello later. If there is no proof, it hears `unreachable` until the close is repeated.

## Test
The stories `a_forced_close_is_told_to_a_client_only_once_the_stations_or_most_voters_have_it` and `a_close_that_reached_one_voter_is_named_if_the_others_cannot_do_without_it`. The second was seen to fail without the fix.
