Fixed. **R22: damage to a log's last frame was taken for a torn write.** If the other disk that held that frame was lost too, and its client was away, the session carried on without acknowledged inputs.

## How it showed
Found by the independent check of the promises.

`audit/disasters.py --still --stories rotten_log rotten_garbage unmounted --seed 326000`, at `938b603`, once in 7 rounds. Two hosts acknowledged inputs and lost power. One disk was emptied, and on the other
the last input was overwritten. No damage was reported, two other clients confirmed the shorter log, and four turns had two values. The writer came back and was ended as `out_of_step`.

`audit/disasters.py --still --stories rotten_log --seed 328102` had the same signs in one run of two, with the one-sector rule below in place. No damage was reported, and the recovery lacked the last two inputs,
which had been acknowledged together 8 ms before the hosts were killed.

## Cause
It is what [R2's fix](r2-damage-taken-for-a-torn-tail.md) left. For up to 500 ms after a sync, nothing on the disk said that the frame was whole.
A whole newest segment went unnoticed in the same way if its first sector and the bounds both became zeros, since it then looked like a spare.

## Fix
[Stamps](../one-sync.md) have since replaced the receipts that are described here, and need one sync.

Once a frame is durable, a second write and sync puts a *receipt* beside the segment's header, and only then is the frame reported (`store/src/log/receipt.rs`).
A power cut tears only what lies beyond the receipt, so sessions reopen by themselves as before. Anything that is missing before it is damage.

- A last segment without a receipt counts as cut short, so damage can only ever add doubt. There are two copies, and one lost sector of 512 bytes costs nothing.
- Before a new segment's first frame is reported, the receipt of the one before says that the log goes on. A lost newest segment then shows without the bounds.
- A restart writes the receipt for frames that it finds beyond it, because the host offers those to others from then on.

The first fix was a rule that a frame of one sector cannot be torn. It missed longer frames and overwritten labels, and has been removed.

Nothing with one sync is as sound. Whatever one write puts on the disk, a power cut can leave any part of it out, and damage can remove the same part afterwards. Parity or a second copy only makes that part larger.
Refusing whenever a last frame does not verify would stop sessions after ordinary power cuts, and still miss a frame of zeros.
The receipt could have been the bounds file, but a copy of a running host's directory would then look damaged, and a full disk gives that file up.

## Cost
Each frame takes two syncs, one after the other, and the first of a segment takes three. That is on the path of every acknowledgement and every fence. A segment has 512 bytes less for frames.
If the newest segment loses both receipts, as with its whole first block, all of the host's sessions count as incomplete. The log's layout changed, within version 2.

**The farm now misses the limit of 3 ms on the median latency above the floor.** These are three alternating pairs of 210 s of `farm.toml`, with seed 7101, on an idle machine of 32 cores. None had a refusal.
The other fixes between the two commits are included, so the figures do not isolate this one. The last two pairs had [other limits on logs or on the pool of files](t10-long-pauses.md#fix).

| | Above the floor p50, ms | Pause p95, ms | Control p95, ms | µs per input |
|---|---|---|---|---|
| `93cb9a9`, one sync | 2.74, 2.58, 2.64 | 10.2, 10.4, 10.2 | 6.1, 9.0, 6.6 | 116, 106, 108 |
| `dc53222`, two | 3.22, 3.11, 3.21 | 12.0, 18.4, 16.6 | 6.4, 14.3, 10.7 | 108, 106, 107 |

Four more runs of `dc53222`, of 140 s on another machine, had medians of 3.11 to 3.29 ms, with io_uring and without. They served every input and failed no check of safety. The missed limit is [T13](t13-median-over-its-limit.md).

## Tests
`audit/cases/disks/last_frame_is_damaged.py`, and in `crates/store/tests/log`: `a_last_frame_of_any_length_is_missed_at_once_whether_it_is_zeroed_or_overwritten`, `so_is_a_frame_that_a_restart_found_whole_after_its_write_was_cut_short`,
`a_last_frame_from_the_submitter_is_missed_at_once` and `a_newest_segment_that_has_lost_its_first_sector_is_noticed_even_without_the_bounds`. All failed without the fix.
The random tests in `crashes.rs` demand that no power cut makes a session incomplete.

## Attacks
Real hosts had their newest segment's first block zeroed, or segments cut short or deleted, and were restarted singly and together. The audit's `rot` plan and its episodes of rotten logs were run too. No note or input was lost.
The first case fails on the code before the fix. Moving the first frame made a test of [R9](r9-foreign-data-taken-for-an-empty-disk.md) fail by chance, for a reason that is now fixed.
