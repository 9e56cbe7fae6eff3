Fixed. **R1361: blocks of a deleted file could pass for a station's latest records.**

Found by a review of the code. It was not shown on a real file system.

## Cause
On some file systems, a power cut can leave a deleted file's blocks at the end of one that was growing. A station deletes files of records often. A frame's checksum covered only its body,
so an old record there would have replaced a newer one, with no sign of damage.

## Fix
The checksum also covers the file's number and the frame's offset. Half of the number is random, so an emptied directory does not repeat it. Files of version 2 are still read.

## Test
`a_frame_from_another_file_or_another_offset_is_not_read`.
