Fixed. **R3: one start without the log disk deleted every base.** After an unmounted disk or a changed path, the session was lost although every disk was intact.

## How it showed
Found by the independent review of `171906a`.

Three hosts started once without their log directories. When those came back, no host had a base.

## Cause
The store made the missing directory, and deleted every base whose session the log did not know.

## Fix
A base is deleted at the start only if a tombstone shows that the session ended, or released the host at or after that base. Any other is kept, named in the host's log and counted in `statite_unexplained_data`.
While anything is unexplained, or the log is empty or incomplete, no bundle that was found at the start is swept.

A host exits if its two directories were not used together (R9). It also exits if only the log is missing ([R27](r27-log-disks-mounted-again.md)). With the base directory missing or empty it starts, warns and catches up, and its answers keep a recovery from calling a session `lost`.
The first attempt took an empty directory for a new disk. That deleted nothing, but when two hosts started on bare mount points, the audit's `unmounted` episode saw clients told `lost`. The second made the host exit.

The other case, in which an unconfirmed recovery from older logs deleted newer bases, was fixed with recovery, in `member/bases.rs`.

## Cost
Unexplained bases take space until an operator deletes them, or a later start finds a tombstone for them. A session that needs a disk which is gone for good stays `recovering` until the operator deletes the mark in that host's other directory. `ProbeReply` has a new field.

## Tests
`bases_and_bundles_that_the_log_does_not_explain_are_kept_and_reported`, which replaces a test that demanded the deletion; `a_tombstone_clears_away_only_the_bases_from_before_it`;
`a_host_with_one_empty_directory_catches_up`; `no_session_is_called_lost_for_disks_that_may_only_be_unmounted`; `a_log_that_an_operator_has_given_up_is_not_taken_back`. The case `start_without_the_log_disk` left `[0, 0, 0]` bases before, and passes now.

## Attacks
A host that came back with one empty disk exited, where it must catch up, and so held up every recovery that needed its other disk. It now starts, and the tests that demanded the exit were replaced.
One, two and three real hosts were then started without their log directories, and without their base directories. With one log or up to two base directories missing the session served, and otherwise it waited. It had every note once the directories were back.
Three rounds of the audit's `unmounted` episode were served.

That change was attacked in turn. Real hosts were started twice without two log directories, without three base directories, and with two mixtures. None called the session `lost`, and each served an old note once the directories were back.
But hosts that catch up on bare mount points are later taken in by their old logs, which loses acknowledged inputs. That is [R27](r27-log-disks-mounted-again.md).

With R27's fix in place, the audit's `unmounted` episode was served, and running hosts lost nothing when a directory was moved away and back.
