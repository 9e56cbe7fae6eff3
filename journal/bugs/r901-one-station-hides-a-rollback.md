Fixed. **R901: One station's fault, or none, hides a rollback.**

**Promise:** Q1, Q5, Q7, Q25, Q30, B12.

**Faults needed:** the headset is at farm/1 and is away during the recovery. Then one of:
- **One bad disk in the whole system.** Power fails at one follower just before the other hosts. One host returns from a backup of any age. A dead host and the dead farm/1 are revoked. farm/2 is never touched.
- farm/2 is never touched; one host's disk is old and one empty; farm/1 is emptied, old or revoked.
- farm/2 is down for a while (Q29); hosts go back; farm/1 is emptied, or revoked, or **once started on a bare mount point**.
- **No station's disk is harmed:** power is cut just after an acknowledgement, and hosts go back to just before that input.

**Harm:** the session serves 2 of 22, 1 of 31, or 1 of 2 acknowledged notes, with no `--accept-loss`. `revoke station` prints only "Version 2 is in force". With farm/2 down, the loss is all that was done meanwhile.

**Cause** (by reading, unless it says otherwise): `crates/protocol/src/source/unnoted.rs:63-64` (only the headset's station notes); `crates/protocol/src/source/stations.rs:253` (`any`); `crates/protocol/src/station/record.rs:45` (no mark grants); `stations.rs:109` (a revoked station is dropped); `crates/protocol/src/station/mod.rs:148-151` (shown before the sync); `crates/station/src/directory.rs:30` (starts on an empty directory).

**Runs at 193c9407:** seven forms 5 of 5 each, the one-disk form 4 of 4. Every control passed, and waited for an operator.

**Fix to try:** `any` to `all` closes only the emptied forms. Also count a station revoked since the last note as `Missing`, sync before showing, and require `init`. The old-disk form needs two stations to note.

Found by a review of the code and the journal, and then reproduced.

## Fix
A recovery asks for the operator's word unless every station that any record lists has a whole record. Only an announcement, or a refill by a source with its lease, makes one whole. [whole-records.md](../whole-records.md) has the design.
That fixes the five forms with an emptied or revoked station.

[Both stations now note, and sync first](../both-stations-note.md). That fixes the forms with an old disk and with a mark that was shown before its sync.

[An empty directory is not refilled until it is initialised](../a-first-start.md). That fixes the form with a disk that was not mounted.

## Cost
A power cut that also empties or damages a station's disk, or after which a station is revoked, needs `cluster add-stations --disks-are-current`.
A headset waits for one more round trip to the ground and a sync. When a station fails, each session pauses once for 0.2 s. A replaced disk needs `statite station --init`.

## Test
`audit/cases/run one_station_hides_a_rollback station_on_an_empty_directory`. Line numbers above are those of `193c9407`.
Also the stories `what_is_acknowledged_is_on_the_disk_of_every_station_that_answers` and `a_station_that_was_down_does_not_speak_for_one_that_is_emptied_or_revoked`.
