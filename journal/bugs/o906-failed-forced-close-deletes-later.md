Fixed. **O906: One voter's tombstone deletes what a majority acknowledged afterwards.**

**Promise:** docs/life-cycle.md:72 ("only from a majority"), Q5, Q89. The operator did ask for a deletion, and the output half admits this.

**Faults needed:** `close --force` reaches one voter and no station, and exits with 1. The other two serve on. The partition heals at a power cut.

**Harm:** 20 notes acknowledged after the failed command are deleted everywhere. The client gets `discarded`, and `save` finds nothing. The command had said "if they are running or restart, they go on serving it".

**Cause** (by reading, unless it says otherwise): `crates/protocol/src/node/recovery.rs:155-157,205` believes one reply.

**Runs at 193c9407:** 5 of 5. The control passed 5 of 5.

Found by a review of the code and the journal, and then reproduced.

## Fix
`Crew::is_closed_by` decides for both recoveries and the repair of tombstones. A tombstone with no committed close behind it needs a majority of the crew, and until then counts as an empty disk. The command had the same mistake at stations: one that it reached was told to have the session deleted. Stations now record only a close, which deletes nothing, until the command has succeeded.

The first attempt also asked a majority for copied tombstones, and a story of a closed session that loses its tombstones one by one failed. A copy is made only on a majority's word, so one is enough. It also left a session on hosts that returned after a close which every station had recorded. One tombstone is now enough once a station says that the session is discarded.

## Cost
One more round to the stations. After a failed close, the other hosts keep their data until the close is repeated.

## Test
`audit/cases/run failed_forced_close_deletes_later`. Line numbers above are those of `193c9407`.
Also `one_voters_tombstone_does_not_delete_what_the_others_acknowledged`.
`without_stations_that_close_is_not_certain_until_they_have_returned` demanded the deletion after a failed close. It now demands that the data is kept until the close is repeated.

## Is the changed test as strict?
A model that had not written it compared it with the earlier one. `without_stations_that_close_is_not_certain_until_they_have_returned` is as strict. Every earlier assertion remains, and the session can be `unconfirmed` only if its hosts kept their logs.
`that_reached_one_station` could pass without its power cut, even with some notes acknowledged. It now always cuts the power, and excuses a deletion only if nothing was acknowledged after the close.
