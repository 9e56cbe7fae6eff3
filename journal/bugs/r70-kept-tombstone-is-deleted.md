Fixed. **R70: a tombstone that the disk had refused to read was deleted when it could be read again, so a closed session came back as `lost`.** The fix of [R54](r54-passing-read-error.md) left this.

## How it showed
Found by a tester of that fix.

A session was closed. After a power cut, three disks refused their newest segments for 8 s, and the hosts were then restarted. The session was listed as `lost`, and its client was told so.
A tombstone also holds the state's next owner and its rejections, which a restore needs.

## Cause
Any record of the session in the present log counted as later than a kept tombstone. It is earlier if the refused frames were the last.

## Fix
A kept tombstone replaces a log that it has released, and a tombstone that knows less (`protocol/src/kept_records.rs`). If the session was closed and the present log is of a later crew, both stay.

## Cost
None known.

## Tests
`audit/cases/run R70`, which failed with "it is lost", and `a_tombstone_replaces_what_came_before_it_and_nothing_later`.

## Attacks
Its author's are in R54's file. No closed session came back in the runs in [R78](r78-kept-log-shares-files.md)'s either.
