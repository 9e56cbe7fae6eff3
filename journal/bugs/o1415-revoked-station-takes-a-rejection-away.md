Fixed. **O1415: after `revoke station` with no flag, a restore calls a rejected effect again, and the service applies it after a later one.**

**Promise.** A rejected effect is never called again, and a doubtful one needs `--accept-doubtful-effects` (Q61, Q98). `revoke` drops no records without `--discard-records`.

**Trigger.** A session is saved with two unanswered effects. While `farm/1` is cut off, the service rejects effect 1 and applies effect 2. The crew dies, and `farm/1` is reachable again. `farm/2` is revoked while it runs. The session is closed by force and restored. No disk is harmed, and neither `revoke` nor `restore` is given a flag.

**Harm.** The service has applied [2, 1]. Without the revocation the restore is refused.

**Cause.** `Facts::for_another_station` leaves `last_rejected` out, so it is never copied, and `has_copied` only says that there was one copy since the station started. Once `farm/2` is revoked, the restore takes the old `Some(0)` at `farm/1` for the word of every station.

**Runs.** 2 of 2. `662efd6b` has it too. The control always passed.

Found by the tester of stations and commands.

    audit/cases/run revoked_station_takes_a_rejection_away

## Fix
Commands now use a recovery's rule for whether a record is lost (`station/losses.rs`). If one is, the stations prove neither that no effect was rejected, nor that a session never started.
A refill that makes up for a revoked station carries the log's last rejection.

A later effect also used to wait for only one station's record of a rejection, even while both answered. It now waits for both, as for a mark.

## Cost
A save with unanswered effects needs `--accept-doubtful-effects` if its session has no log or tombstone left, and a station has been revoked since it last ran.
