Fixed. **R2: one flipped bit in the log was taken for a torn tail.** A host dropped all that followed, for every session, and offered the short log as whole, so a session carried on without acknowledged inputs.

## How it showed
Found by the independent review of `171906a`.

With one host down and the source lost, a session carried on with 0 of 200 acknowledged inputs. A flip in a deleted session's bytes on two hosts made a live session `lost`.

## Cause
Reopening stopped at the first frame that did not verify, and deleted the later segments. Nothing recorded where the log began or ended, so a missing first or last segment could not be seen either.

## Fix
Frames are synced one after another, so only the last write can be torn. Any other loss is damage. [formats.md](../../docs/formats.md#the-log) has the rules.

- Each frame has 64 bytes of parity and its label twice, and each header is there twice. Reopening corrects a flipped bit, or any 13 consecutive bytes of records, in the last frame too. A checksum alone cannot tell that frame from a torn one.
- Reopening reads on past a larger loss. Headers record the file's size, and `statite.bounds` the oldest segment and a recent end, so missing and shortened segments show.
- Each frame names the sessions in the few before it, so the loss of one frame, or of one block of 4,096 bytes, harms no other session.
- A session that the later records do not settle is *incomplete*. Its disk does not count towards a recovery's majority. The mark is in the log, and lasts until the host has joined again and caught up.
- Entries from either side of a loss are joined only if their terms prove that they were one log. What cannot be joined is kept, and so are entries whose metadata is gone.

Marking every session on any damage would have been simpler, and would have refused a live session for a flip in another's garbage.

What is left:
- More than 13 bytes lost from the last frames could leave the same bytes as a torn write, until [R22](r22-damage-to-the-last-frame.md) was fixed.
- A larger loss, or one of the last frames before a restart, makes every session that the host then held incomplete, whosever they were. On two hosts of a crew that also restart together, the session is refused and must be saved and restored.
- A segment counts as missing if its first sector is lost together with the backup of its header, which is in the next segment or the bounds. If that sector is all zeros, the file is reused as a spare.

## Cost
The log's version is 2. A frame has about 100 more bytes, about 22 for each session in the few before, and one more pass over its records. A busy log syncs one more sector four times a second, off the path of any acknowledgement, and once more for each run of segments that it reclaims.
A host with a log wakes four times a second. After damage, all of the log is written again. None of this was benchmarked.

## Tests
`crates/store/tests/log/damaged.rs`, among them `a_flipped_bit_anywhere_costs_nothing_even_in_the_last_frame`, `a_segment_that_is_missing_or_cut_short_is_noticed_wherever_it_was`, `two_histories_are_not_joined_across_a_lost_frame`
and the random `no_damage_makes_up_a_history_or_passes_for_a_whole_log`. Most also restart at many points of the clean-up. The random tests of power cuts now demand that no session is called incomplete.
`rot_leaves_part_of_an_earlier_state_and_a_log_that_works` allowed the bug, and has become `a_flipped_bit_leaves_the_last_state_and_a_log_that_works`.

With the correction and the marking of gaps taken out, eight of them failed, these four included.
The cases `rot_taken_for_a_torn_tail` and `rot_in_another_sessions_garbage`, on two hosts and on three, failed before and pass now.

## Attacks
Real hosts were restarted with a header's sector zeroed or overwritten, a zeroed block, a shortened segment, and spoilt or missing bounds, on one to three hosts. Each served every note, or refused.
The random tests of damage and of power cuts passed 6,000 cases each. Four holes were found and closed.

- A host that had lost its disk, or part of it, counted as whole as soon as it had joined again. If the best disk was then lost before it caught up, the session was recovered without acknowledged inputs.
  Its metadata now says how far its log must reach: `an_emptied_disk_that_has_joined_again_counts_in_no_recovery_until_it_has_caught_up`.
- One lost first sector cost a whole segment, and in a small log every session. Headers now have a backup in another file: `a_segment_that_has_lost_its_first_sector_loses_no_frame`.
- One bad block among another session's small frames, or at a segment's end, made every session incomplete: `one_lost_block_harms_only_the_sessions_that_had_records_in_it`.
  `entries_beyond_lost_frames_are_kept…` now loses ten frames where it lost two, since two no longer make a log incomplete.
- A last frame of one sector cannot be torn, and was taken to be: `a_small_last_frame_that_is_beyond_correction_is_noticed_at_once`.

Each of those tests failed without its fix. The metadata, the header's sector, the bounds, a frame's second label and the `Previous` record changed, within the new versions.

The first two of those fixes were attacked in turn. An emptied disk counted in none of 36 series of recoveries that were cut short (`an_emptied_disk_counts_in_none_of_several_recoveries_that_are_cut_short`).
Every pair of files then lost its first sector. One pair left a short log that passed for a whole one: zeros in both the newest segment and the bounds, which was fixed under [R22](r22-damage-to-the-last-frame.md).
A segment that is deleted while its host runs went unnoticed until the next start, which is [R36](r36-files-deleted-under-a-host.md).
