Fixed. **R54: a host deleted the frames that its disk refused to read, although the refusal might pass.** If the other copies were lost or refused too, so were acknowledged inputs, and clients were told `lost`.

## How it showed
Noticed in the attacks on [R9](r9-foreign-data-taken-for-an-empty-disk.md), and shown by a tester of earlier fixes.

After a power cut, three disks failed reads of the first blocks of one segment for 8 s. Afterwards no file on any of them had the acknowledged note. With one such disk and one lost, the session stayed `lost` for good.
Hosts that met the refusal while they waited for a recovery did the same.

## Cause
A block that was refused three times running counted as damaged. The marks of damage were written down, the rest was moved, and the segment was deleted at once.

## Fix
- A start keeps the log as it found it, under second names, and goes on in copies (`store/src/log/set_aside.rs`). A later start that can read the kept log takes back each session that the present one still lacks, and never undoes what was written since.
- A running host leaves the segment alone until no session needs the refused entries, so a restart reads it again.
- Either way, no session of which the host is a voter is called `lost`.

Not starting would have been simpler, but one bad block would then hold every recovery on that host for an operator.
The first attempt took nothing back after a `session save`, which rewrites the metadata and so seemed to have healed the log. Random runs on real hosts found that.

## Cost
A refusal that has passed is noticed only at a restart. A start that meets one copies the log, needs hard links, and fails if there is no room for the copy or 16 logs are kept already.
After a block that is bad for good, the kept log stays until an operator deletes it, with whatever sessions it had, and a session that is really lost stays `recovering` meanwhile.
A running host reclaims no log while a session that cannot be repaired needs refused entries, so its disk fills unless it is restarted.

## Tests
`audit/cases/run R54`. All but the control failed with "the acknowledged note is gone". The store's part is `frames_that_the_disk_refused_at_one_start_are_taken_back_at_the_next` and the three tests after it.

## Attacks
First its author's, before the fix of R56. In 24 runs on real hosts, three sessions went through four power cuts, each with refusals of random length on two or three disks and often a save. Every note was served afterwards, and no kept log was left.
A running member whose disk went on refusing a block was healthy again within 2 s of finding it.

Another tester found [R69](r69-kept-log-deleted-for-a-later-term.md), [R70](r70-kept-tombstone-is-deleted.md) and [R71](r71-taking-back-forgets-a-save.md).
With those fixed, 16 runs on real hosts had three power cuts each, with closes before them. Up to four starts followed each cut, with random blocks refused on any disk, in kept logs too, and half were killed within 120 ms.
Hosts took back 125 logs and tombstones. Every note was served, after a `resume` if R62 called for one, and no closed session came back. One needless kept log was left at the end of one run.
With three full disks, hosts did not start during the refusal. If the disks filled only after it, they started and listed no session. Either way the note was served once they had been restarted with room.

A third tester found [R78](r78-kept-log-shares-files.md), [R79](r79-one-bad-block-keeps-all-back.md) and [R80](r80-kept-log-deleted-before-a-base.md).
A host that had joined again and then lost its whole present log took the old one back, beside a lost disk and a lagging one. The session was called `lost`, as it was with no kept log, and was not served without its last note.
By reading, a record that is taken back is not checked as the present log's are at a start. That would take a kept log of another host or of a build with other records, and was not tried.
