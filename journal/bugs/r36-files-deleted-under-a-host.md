Fixed. **R36: a running host never missed a base or a log segment that was deleted.** It went on counting as a copy, and acknowledged inputs into a file that had no name. The next power cut lost the session.

## How it showed
Found by a tester of the fix of R19.

The bases of three running hosts were deleted. Half a minute later `session show` still listed all three, a note was acknowledged, and after a restart the session was `lost`.
With the segments deleted instead, no host knew the session after the restart. In both cases three live copies could have made up for the loss.

## Cause
Bases were checked by going round a listing of their directory, so one that was gone was never looked at. The log's check took a file that it could not open for a passing error, and only logged it.
The newest segment stays open, so writes to it succeeded. A missing segment with live entries could not be reclaimed either, and nor could any after it.

## Fix
- Twice a second, the bases that members count on are compared with the directory. One that is missing is treated as a damaged one (`host/src/base_disk.rs`).
- Once a second the log's directory is listed. A missing segment is cleared out like a damaged one: the log goes on in a new file, the entries are marked as unreadable, and the member saves a new base (`store/src/log/scrub.rs`).
- If the log's whole directory is missing, no entry is given up, since it may only have been moved. The log stalls, so the host stops acknowledging.

Inputs that are acknowledged in the second before a host notices are on one disk fewer, as they would be if it had been deleted just after. Bundles are [R53](r53-missing-bundle-counts.md).

## Cost
Three listings a second, and two messages a second to the live thread.

## Tests
`the_bases` and `the_segments` in `audit/cases/disks/files_vanish_under_a_host.py` failed with "the notes are gone". The store's part is `deleted_segments_are_noticed_and_what_follows_them_is_kept`.

## Attacks
First by its author. In seven runs of 100 s, running hosts lost their bases, bundles, bounds, spares, or one or all segments, or had a segment cut short or a directory moved away and back.
One host or all often restarted within 2 s. Every note was kept, and every crew became whole again.

Then by someone else, on all three hosts at once. Segments or the log's directory were replaced by copies, and bases were cut to nothing, and the next note outlived a restart. With the log's directory deleted, nothing was acknowledged.
With the base directory deleted, a note was acknowledged and lost, which is [R50](r50-base-directory-vanishes.md). Two other faults lost nothing, but needed an operator after the restart.
If all the files in the log's directory go, its mark is not written again, so the host does not start until the other mark is deleted, as it advises. If the bundle went everywhere, inputs were still acknowledged, which is R53.
