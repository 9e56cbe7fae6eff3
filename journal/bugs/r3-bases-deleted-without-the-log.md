Fixed. **R3: one start without the log disk deleted every base.** After an unmounted disk or a changed path, the session was lost although every disk was intact.

## How it showed
Three hosts started once without their log directories. When those came back, no host had a base.

## Cause
The store made the missing directory, and deleted every base whose session the log did not know.

## Fix
A base is deleted at the start only if a tombstone shows that the session ended, or released the host at or after that base. Any other is kept, named in the host's log and counted in `statite_unexplained_data`.
While anything is unexplained, or the log is empty or incomplete, no bundle that was found at the start is swept.

A host exits if one of its directories is missing or empty while the other is in use, or if the two were not used together (R9).
The first attempt took an empty directory for a new disk. That deleted nothing, but when two hosts started on bare mount points, the audit's `unmounted` episode saw clients told `lost`.

The other case, in which an unconfirmed recovery from older logs deleted newer bases, was fixed with recovery, in `member/bases.rs`.

## Cost
Unexplained bases take space until an operator deletes them, or a later start finds a tombstone for them. To replace one of a host's two disks, the operator must delete the mark in the other directory.

## Tests
`bases_and_bundles_that_the_log_does_not_explain_are_kept_and_reported`, which replaces a test that demanded the deletion; `a_tombstone_clears_away_only_the_bases_from_before_it`;
`one_empty_directory_is_refused_until_an_operator_removes_the_others_mark`. The case `start_without_the_log_disk` left `[0, 0, 0]` bases before, and passes now.

## Attacks
None yet.
