Fixed. **H8: a full log that was mostly garbage never freed itself** once restarts had used up its reserve.

## How it showed
Found by the independent review of `171906a`.

`a_disk_that_something_else_keeps_full_is_freed_after_any_number_of_restarts` timed out 3 times in 1,270 (K1). With three restarts, each of which logged a trim, it happened every time.

## Cause
There were two ways to lose the reserve, after which the oldest segment could not be carried. Each restart abandoned the rest of the segment that was being written. And the cleaner counted a short file as a whole
segment gained, although it cannot join the reserve, so it moved such files' entries into the reserve for nothing.

## Fix
On a full disk, a restart continues the last segment. The cleaner counts only what the log can use again.

The first fix alone was not enough: 2 of 3,000 runs of the old test still failed, on a heavily loaded machine. One was the stall, which led to the second cause. The other failed on comparing entries after a power cut.
The test did not allow the one waiting entry to reach the disk after 300 ms. It now allows that entry, and no other.

Carrying still costs a little padding, so by estimate about 800 MiB of live log in front of the garbage could use the reserve up. The log then waits for room, or for those sessions to trim.

## Cost
None.

## Tests
`a_full_log_that_is_mostly_garbage_is_freed_although_restarts_have_used_up_the_reserve`, at a sixteenth of the product's sizes and with up to 12 restarts, timed out without the fix.
`short_files_are_not_counted_as_whole_segments_gained`. With both fixes the old test passed 6,000 runs on the same loaded machine.

## Attacks
The first case passed at the product's own sizes too, in 9 s. Continuing the last segment was only read: it is not done after damage, and what remains of a torn frame cannot verify.
