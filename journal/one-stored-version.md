# One stored version, and one migration

## The problem

Running code read versions 2 and 3 by making room for them: 29 files had optional trailing parts, unused fields, or new facts inside old fields. Version 1 did not open at all (R240).
Each change of a stored type needed a new trick, and the log and the bases were about to be redesigned.

## What version 4 changed

| Was | Is |
|---|---|
| Entries of `Crew::gaps` with term zero | `exact_from` and `hosts_ahead` |
| A rejection's status and length, which said whether it was cut or never sent | `is_cut`, `is_unsent` and `Severity` |
| `Ending::Lost` in a tombstone, for a copy; all ones for an unknown last output | `CloseRecord`; an `Option` |
| Parts after the end of a base's metadata and of the membrane's header | Ordinary fields |
| `Note::Disks`, `Ledger::disks`, two fields of `LogBounds`, the file `disks`, the time in a mark | Gone. A mark has the version instead |

## How an old value becomes a new one

| Option | |
|---|---|
| Build today's types field by field | Every private field of the ledger becomes public, and each change is made twice |
| Write version 4's bytes from the migration | A second definition of a format that is still changing |
| **Frozen types, passed to today's by field name** | Chosen. MessagePack carries the names, and `serde_ignored` makes a field that would be dropped an error. H42's new field cost two lines |

The cost is that a mismatch is found by a test and not by the compiler, and only for variants that the checked-in files hold. They hold no dispute, departed client or failed upgrade.
The conversion's speed was not measured. It runs once, on one thread.

A conversion reads nothing but the value itself. Taking version 1's `confirmed` and `loss_accepted` from the ledger would be more exact, but members hold different bases, and would write different entries at one position.

## What cannot be converted

Three hashes covered the wire format's version byte: a session's id, the key of clients' seals, and part of each turn's digest. They now use `encode_for_hash`. Version 1's ids were made from other bytes, hence `SessionSpec::kept_id`.

Logs hold a chained digest of the membrane's header. To compute it anew, each member would have to run the app from a base that all share, and they have none. So `Header::digest` is now apart from the header's encoding, and is frozen.
For the same reason, the tape's `Revision`s stay. Version 1's turns get one more, which selects that version's digest, reads and short writes. Skipping the check for old entries was rejected: it would be off just when a new build first replays them.

Two facts that old data lacks stay as honest fields: that a gap may have been merged, and that a rejection's maker is unknown.
Credentials without an issuer and signature lines without a version are still read. Users hold those, and no host can sign them again.

## Surviving a crash

The first design committed by a marker file. An operator who then ran the old release once more would have had its new writes replaced by the staged log. So the commit is the first new segment's arrival among the old ones, which the old release refuses.
Bases come after the log, because the old release would take a new base for a damaged one. Nothing records that a directory is done, since a backup may put old files back; each start reads one sector of each segment and base.

One mistake: the old logs' reader failed on a current log whose only segment had an unreadable header, so the host no longer started. Seven existing cases caught it. The reader now leaves such a directory to the store.

## Version 5

The fixes of R903 and R1140 added two last fields, a note and a message. At first only the fingerprint in `stored_types.rs` was changed with them. `193c9407` would have accepted the new directories, saves and peers,
and then met records that it cannot decode. A review found that before any release.

| Option | |
|---|---|
| Freeze version 4, and write every log and base again | A second reader of the current log, and room for a copy on each disk, to change one byte of each record |
| Raise only the marks, saves and protocol | A directory whose mark an operator has deleted would not show its version |
| **Raise those and each record's byte, and go on reading 4** | Chosen. The step is two renames, and either is enough for the old release to refuse |

The costs: running code reads two versions, all processes are upgraded together, and going back needs a backup. Stations' records have not changed, and keep their version.

## Version 6

Version 5 had grown by tricks again. A last field that failed to decode was taken for an absent one, a key's form hid in `Term(u64::MAX)`, a flag in a spare bit of `closed`, and three lists of former clients in one map.
Jobs and live data were about to add fields in the middle of the ledger, where no trick reaches.

| Option | |
|---|---|
| Write every log and base again at the start, as for version 3 | It needs a second, frozen reader of today's segments, with their stamps, gaps and refused blocks, and room for a copy on each disk. A cluster that is upgraded one host at a time also meets old records from its peers, which no conversion at the start can cover |
| Decode by a version that a thread-local variable holds | Little code, but every old shape stays in the running types for ever |
| **Convert a record each time that it is read** | Chosen. There are three places: a session's record in the store, and the two headers of a base when a copy is built from it. No file changes but the two marks, so there is no new step to crash in |

Entries are not converted. They are read in many places and passed between hosts, and a new last variant has served for every change so far. That is now a rule, and a test encodes each release's entries again to check it.

The cost is a pass through MessagePack for each old record that is read, until the session's next base and metadata replace it. That was not timed. It is one record for each session, and one for each copy.

The mismatches that "by name" leaves to a test had no test that reached every variant. The noise that fingerprints the stored types now also goes through each conversion, and found [R1890](bugs/r1890-old-tombstone-stops-the-host.md) at once.
It also showed that `serde_ignored` fails on a map whose keys are positions, which would have stopped any host that had recorded a divergence. So the search for dropped fields is now made only in that test.

## Left alone

- Version 1 did not record rejections, or answers that came during a close. They count as successes, as they did there. Its `cell-N` files are ignored.
- If the disk refuses a version 1 log's only header, or an old log has lost every segment, the store judges the directory as it would a current one.
- Several inputs in `fuzz/found` have an old version, and so may no longer reach the code that they broke. `fuzz/unchecked.patch` does not apply.
