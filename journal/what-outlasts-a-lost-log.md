# What outlasts a lost log

## The problem
Five bugs had one cause: something left a session, and only its log knew. A rejected effect was called again (O2772, O2777), an order was sent twice (O2765), a track's numbers were used again (O2761), and a revoked headset was served (S2763).

## The rule
The source has its stations record one account: the last rejection, and `Lasting`, which has the last call's number, the barred clients and how often the tracks' numbers have jumped. A station has recorded it only if it also has a mark for the log from which it came.
A later effect, the call and the answer to a revocation wait for that. So a recovery still compares only marks. If its loss is accepted, one note gives the ledger what the stations know.

## What else was considered
| Option | Why not |
|---|---|
| Compare each fact with the recovered ledger | Facts only grow, so after one accepted loss every later recovery would seem to be behind |
| Wait until the stations have the newest account | An app that calls faster than a round trip would keep every answer out of date. So one account is waited for at a time |
| Reserve calls' numbers in blocks | It saves writes, but a loss would make up to a block of new calls unknown even if none was lost |
| Record each track's exact number | Stations release frames on bare marks. Each frame would need a whole record and a round trip |
| Let clients forget their numbers at a loss | Numbers would be used twice, and each client would need the rule |
| Tell the app that the recorded effect was rejected | After an earlier loss that number may be another history's effect, and the answer would be false. So the operator decides |

## Noticed and left alone
- The jump is recorded within a tick, and frames do not wait for it. If the stations never hear of it and the same backups are used again, a watcher misses as many frames as were sent meanwhile.
- If every station has lost its record too, nobody knows what was sent, and only the calls that the log has open become unknown.
- A lost call is known by its number. If the app makes other calls first, its repeat can get a higher one and be sent.
