Fixed. **R9: a host started on an earlier build's data as if the disk were empty.** It later deleted the session's bundle. Another host's directory was treated in the same way.

## How it showed
Found by the independent review of `171906a`.

A host started on a directory that `9228d0c` wrote, and showed no session.

## Cause
`1bb5199` added a field to the metadata under the same version, and metadata that did not decode, or was another host's, counted as absent.

## Fix
The host reads the log, checks every session's metadata and tombstone, and only then changes anything. It exits on one that does not decode or is another host's.
Each directory has a mark with its purpose, host, cell, cluster and partner, which [formats.md](../../docs/formats.md#whose-a-directory-is) describes. A mark is a file's name, so damage to files' contents cannot stop a host.

`stored_types_change_only_with_the_version` and `records_change_only_with_the_version` fail when stored bytes change, and say which versions to raise. The first does not notice two fields of one type changing places.

A step of starting that the disk fails is now tried five times, and a segment with bad blocks is read around them. So one EIO no longer ends the host (H14).

## Cost
The log and bases are at version 2, and stored records and messages at 3. This build reads no earlier build's directories or saves. `cell-<number>` files are no longer written.

## Tests
`a_host_refuses_directories_that_are_swapped_or_somebody_elses`, `a_host_refuses_a_record_that_it_cannot_read`, `a_log_of_an_earlier_version_is_refused_and_not_changed`, and
`no_single_failed_call_stops_a_start_or_loses_anything`. The case `data_of_an_earlier_build` failed before, and now the host exits with "is in version 1 of the log format".

## Attacks
The first case was run again, and three real hosts with their log directories' marks deleted lost nothing. By reading, a retired authority stays in the cluster's configuration, so marks survive a change of keys.
A sector that the disk kept refusing, at the start of a segment or of the bounds, still stopped the host at every start. It no longer does, unless that header has no backup, as a spare's has not:
`a_first_sector_that_the_disk_keeps_refusing_does_not_stop_a_start`.
That test then failed by chance, and was right to: a segment whose only frame began in the refused block still stopped the start. [Receipts](r22-damage-to-the-last-frame.md) now show whether such a file is missing
from the log, so a host stops only if it finds no segment at all. `nor_does_that_of_a_spare_or_of_a_newest_segment_with_one_frame` fails without that change.
That change was then attacked on real hosts, in eight ways. The only disk with an acknowledged note refused the first block of the note's segment, or all of it, with or without the bounds.
The session never carried on without the note, and the note stayed on the disk. Where the host had started, the session stayed `lost` even after the disk read again, which is [R54](r54-passing-read-error.md).
