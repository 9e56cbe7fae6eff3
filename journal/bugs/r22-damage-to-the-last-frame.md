Open. **R22: damage to a log's last frame is taken for a torn write.** If the other disk that held that frame is lost too, and its client is away, the session carries on without acknowledged inputs.

## How it showed
Found by the independent check of the promises.

`audit/disasters.py --still --stories rotten_log rotten_garbage unmounted --seed 326000`, at `938b603`, once in 7 rounds. Two hosts acknowledged inputs and lost power. One disk was emptied, and on the other
the last input was overwritten. No damage was reported, two other clients confirmed the shorter log, and four turns had two values. The writer came back and was ended as `out_of_step`.

`audit/disasters.py --still --stories rotten_log --seed 328102` had the same signs in one run of two, with the one-sector rule below in place. No damage was reported, and the recovery lacked the last two inputs,
which had been acknowledged together 8 ms before the hosts were killed.

## Cause
It is what [R2's fix](r2-damage-taken-for-a-torn-tail.md) leaves. For up to 500 ms after a sync, nothing on the disk says that the frame was whole.

## Fix
A part is closed. A frame of one sector cannot be torn, so one whose labels have survived and whose records do not verify now counts as damage. A longer frame, or a whole sector that is overwritten, still passes for a torn write.
These are left to try.

- A second sync before each acknowledgement, which records how far the log is whole.
- A recovery in which a disk is empty could refuse to go on by itself while another's log ends in a frame that does not verify. That would miss a frame that has become zeros.
- A sector of parity with each frame, which would put any one lost sector right, though not a lost block of several.

A whole newest segment goes unnoticed in the same way if its first sector and the bounds both become zeros, since it then looks like a spare. Calling every log without bounds incomplete would close that,
but a full disk gives up its bounds, and would then count in no recovery.

## Cost
None.

## Tests
`audit/cases/last_frame_is_damaged.py`, and `a_newest_segment_that_has_lost_its_first_sector_is_noticed_even_without_the_bounds`, which is expected to fail.

## Attacks
None yet.
