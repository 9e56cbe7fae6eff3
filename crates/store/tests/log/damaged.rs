//! Damage that is first met on reopening.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use proptest::prelude::*;
use statite_protocol::{Entry, Index, Position, Stored, Write};
use statite_store::{Disk, File, MemoryDisk, Settings, Store, StoreError};

use crate::model::{Kept, Model, batches};
use crate::{Host, SEGMENT, at, entry, eventually, play, session};

pub const SECTOR: usize = 512;

pub fn contents(disk: &MemoryDisk, path: &Path) -> Vec<u8> {
    read_whole(&*disk.open(path).unwrap())
}

fn read_whole(file: &dyn File) -> Vec<u8> {
    let mut bytes = vec![0; file.size().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    bytes
}

pub fn change(disk: &MemoryDisk, path: &Path, how: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = contents(disk, path);
    how(&mut bytes);
    let (file, len) = (disk.create(path).unwrap(), bytes.len());
    bytes.resize(len.next_multiple_of(SECTOR), 0);
    file.write_at(0, &bytes).and_then(|()| file.sync()).and_then(|()| file.truncate(len as u64)).unwrap();
    disk.sync_directory(Path::new("log")).unwrap();
}

fn word(bytes: &[u8], n: usize) -> u64 {
    u64::from_le_bytes(bytes.as_chunks().0[n])
}

/// A sector that has never had a frame is zeros and a stamp.
fn has_frames(sectors: &[u8]) -> bool {
    sectors.chunks(SECTOR).any(|sector| sector[..SECTOR - 8].iter().any(|&byte| byte != 0))
}

/// Oldest first.
pub fn segments(disk: &MemoryDisk) -> Vec<PathBuf> {
    let numbered = |path: PathBuf| {
        // The cleaner may have taken the file since it was listed.
        let bytes = read_whole(&*disk.open(&path).ok()?);
        bytes.starts_with(b"STATLOG").then(|| (word(&bytes, 2), path))
    };
    let mut found = Vec::from_iter(disk.list(Path::new("log")).unwrap().into_iter().filter_map(numbered));
    found.sort_by_key(|&(number, _)| number);
    found.into_iter().map(|(_, path)| path).collect()
}

/// The file that holds `marker`, and where in it.
fn find(disk: &MemoryDisk, marker: &[u8]) -> (PathBuf, usize) {
    let place = |path: &PathBuf| contents(disk, path).windows(marker.len()).position(|it| it == marker);
    segments(disk).into_iter().find_map(|path| place(&path).map(|at| (path, at))).unwrap()
}

fn wipe_sector_of(disk: &MemoryDisk, marker: &[u8]) {
    let (path, at) = find(disk, marker);
    change(disk, &path, |bytes| bytes[at / SECTOR * SECTOR..][..SECTOR].fill(0));
}

fn note(position: Position) -> Entry {
    Entry { data: format!("<{position}>{:330}", "").into(), ..entry(position, 1) }
}

fn marker(term: u64, index: u64) -> Vec<u8> {
    format!("<{}>", at(term, index)).into()
}

fn notes(term: u64, indexes: impl IntoIterator<Item = u64>) -> Vec<Entry> {
    indexes.into_iter().map(|index| note(at(term, index))).collect()
}

/// The metadata is large, so that the oldest segment is never worth reclaiming, and nothing moves.
fn join(host: &mut Host, number: u8) {
    host.write(session(number), Write::Metadata(format!("{:3000}", "header").into()));
    host.write(session(number), Write::Restart(Position::GENESIS));
}

fn append(host: &mut Host, number: u8, entries: Vec<Entry>) {
    entries.into_iter().for_each(|entry| host.write(session(number), Write::Append(vec![entry])));
}

/// Session 0 has `count` entries, each in a frame of one sector.
fn host_with(count: u64) -> Host {
    let mut host = Host::start(MemoryDisk::default());
    join(&mut host, 0);
    append(&mut host, 0, notes(1, 1..=count));
    host
}

/// The disk of a host that had been quiet for a moment when it lost power.
fn after_a_quiet_moment(host: Host) -> MemoryDisk {
    let is_noted = |disk: &MemoryDisk| {
        let Some(last) = segments(disk).pop().map(|path| contents(disk, &path)) else { return true };
        let bounds = disk
            .open(Path::new("log/statite.bounds"))
            .map(|_| contents(disk, Path::new("log/statite.bounds")));
        let frame_at = |at: u64| last.get(at as usize..).is_some_and(has_frames);
        bounds.is_ok_and(|it| !it.is_empty() && word(&it, 1) == word(&last, 2) && !frame_at(word(&it, 2)))
    };
    eventually("the log's end is noted", || is_noted(&host.disk.after_power_loss(0)));
    host.disk.after_power_loss(0)
}

/// The last index of a session's log, and whether it is incomplete.
pub fn state(host: &Host, number: u8) -> (u64, bool) {
    match host.found.iter().find(|found| found.session() == session(number)) {
        Some(Stored::Member { log, incomplete, .. }) => (log.last.0, *incomplete),
        other => panic!("found {other:?}"),
    }
}

/// Checks what is found at once, after a restart at any point of the clean-up, and after all of it.
fn expect_for_good(disk: MemoryDisk, check: impl Fn(&Host)) -> Host {
    for changes in (0..40).step_by(3) {
        let host = Host::start(disk.after_power_loss(0));
        host.disk.fail_after(changes);
        check(&host);
        eventually("the disk stops", || host.disk.has_stopped() || !host.store.log.damage().segment_remains);
        check(&host.lose_power(changes));
    }
    let host = Host::start(disk);
    assert_eq!(host.store.log.damage().found, 1);
    eventually("the damaged segments go", || !host.store.log.damage().segment_remains);
    let host = host.lose_power(0);
    assert_eq!(host.store.log.damage().found, 0);
    check(&host);
    host
}

#[test]
fn a_flipped_bit_anywhere_costs_nothing_even_in_the_last_frame() {
    let disk = host_with(18).disk.after_power_loss(0);
    let (last, end) = find(&disk, &marker(1, 18));
    for path in segments(&disk) {
        // A segment that was begun before a spare was ready is only as long as its frames.
        let len = if path == last { end + 330 } else { contents(&disk, &path).len().min(4 * SECTOR) };
        for offset in (0..len).filter(|offset| offset % SECTOR < 120 || offset % 16 == 0) {
            let disk = disk.after_power_loss(0);
            change(&disk, &path, |bytes| bytes[offset] ^= 1 << (offset % 8));
            let host = Host::start(disk);
            assert_eq!(state(&host, 0), (18, false), "at {offset}");
            assert_eq!(host.entries(session(0), 1), notes(1, 1..=18), "at {offset}");
        }
    }
    assert!(disk.corrupt_marker(&marker(1, 18)) > 0);
    expect_for_good(disk, |host| assert_eq!(host.entries(session(0), 1), notes(1, 1..=18)));
}

/// The bounds are first written a moment after the first segment.
#[test]
fn a_flipped_bit_in_a_spare_is_no_lost_segment_even_before_the_bounds_are_written() {
    let disk = after_a_quiet_moment(host_with(2));
    disk.remove(Path::new("log/statite.bounds")).unwrap();
    let spare = Path::new("log/0123456789abcdef.log");
    disk.create(spare).unwrap();
    change(&disk, spare, |bytes| {
        bytes.resize(SEGMENT, 0);
        bytes[26] = 1;
    });
    assert_eq!(state(&Host::start(disk), 0), (2, false));
}

#[test]
fn entries_beyond_lost_frames_are_kept_and_the_log_is_incomplete_until_it_has_new_metadata() {
    let disk = host_with(40).disk.after_power_loss(0);
    // These are more than the next frame describes.
    (5..=14).for_each(|index| wipe_sector_of(&disk, &marker(1, index)));
    let mut host = expect_for_good(disk, |host| {
        assert_eq!(state(host, 0), (40, true));
        assert_eq!(host.entries(session(0), 1), notes(1, 1..=4));
        assert!(host.store.log.read(session(0), Index(5), 1).is_err());
        assert_eq!(host.entries(session(0), 15), notes(1, 15..=40));
        assert!(!host.store.log.damage().is_healed());
    });
    host.write(session(0), Write::Metadata("joined again".into()));
    host.write(session(0), Write::Trim(at(1, 14)));
    assert!(host.store.log.damage().is_healed());
    assert_eq!(state(&host.lose_power(0), 0), (40, false));
}

#[test]
fn a_session_that_began_after_the_damage_is_whole() {
    let mut host = host_with(3);
    join(&mut host, 1);
    append(&mut host, 1, notes(2, 1..=30));
    let disk = host.disk.after_power_loss(0);
    [2, 3].into_iter().for_each(|index| wipe_sector_of(&disk, &marker(1, index)));
    expect_for_good(disk, |host| assert_eq!([state(host, 0), state(host, 1)], [(1, true), (30, false)]));
}

#[test]
fn one_lost_frame_harms_only_the_sessions_that_had_records_in_it() {
    let mut host = host_with(2);
    join(&mut host, 1);
    // A frame is described by the next in its segment, so the one to lose must not be the last of any.
    append(&mut host, 1, notes(2, 1..=7));
    let home = |index| find(&host.disk, &marker(2, index)).0;
    let lost = (2..7).find(|&index| home(index) == home(index + 1)).unwrap();
    let disk = host.disk.after_power_loss(0);
    wipe_sector_of(&disk, &marker(2, lost));
    expect_for_good(disk, |host| {
        assert_eq!([state(host, 0), state(host, 1)], [(2, false), (7, false)]);
        assert!(host.store.log.read(session(1), Index(lost), 1).is_err());
    });
}

/// Disks lose whole blocks, which hold several small frames, and may end a segment.
#[test]
fn one_lost_block_harms_only_the_sessions_that_had_records_in_it() {
    const BLOCK: usize = 4096;
    let mut host = Host::start(MemoryDisk::default());
    // The cleaner waits, so nothing moves.
    host.disk.hold_allocations(true);
    join(&mut host, 0);
    append(&mut host, 0, notes(1, 1..=2));
    join(&mut host, 1);
    append(&mut host, 1, notes(2, 1..=90));
    let disk = host.disk.after_power_loss(0);
    host.disk.hold_allocations(false);
    for index in 40..70 {
        let (disk, (path, at)) = (disk.after_power_loss(0), find(&disk, &marker(2, index)));
        if contents(&disk, &path).len() <= BLOCK {
            continue;
        }
        change(&disk, &path, |bytes| {
            bytes.iter_mut().skip(at / BLOCK * BLOCK).take(BLOCK).for_each(|it| *it = 0)
        });
        let host = Host::start(disk);
        assert_eq!([state(&host, 0), state(&host, 1)], [(2, false), (90, false)], "{index}");
        assert!(host.store.log.read(session(1), Index(index), 1).is_err());
    }
}

/// The lost frame replaced entry 3. The old entry 3 and the new entry 4 were never in one log.
#[test]
fn two_histories_are_not_joined_across_a_lost_frame() {
    let mut host = host_with(3);
    append(&mut host, 0, notes(2, 3..=6));
    let disk = host.disk.after_power_loss(0);
    wipe_sector_of(&disk, &marker(2, 3));
    let mut host = expect_for_good(disk, |host| {
        assert_eq!(state(host, 0), (3, true));
        assert_eq!(host.entries(session(0), 4), notes(2, 4..=6));
    });
    append(&mut host, 0, notes(2, 3..=5));
    assert_eq!(state(&host.lose_power(0), 0), (5, true));
}

#[test]
fn a_segment_that_is_missing_or_cut_short_is_noticed_wherever_it_was() {
    let mut host = Host::start(MemoryDisk::default());
    [1, 0].into_iter().for_each(|number| join(&mut host, number));
    append(&mut host, 0, notes(1, 1..=40));
    // The metadata is in the oldest segment and the newest, so that one of them survives. Another session's keeps
    // the oldest in its place.
    host.write(session(0), Write::Metadata("header".into()));
    let disk = after_a_quiet_moment(host);
    let all = segments(&disk);
    assert!(all.len() > 2);
    let spoilers: [fn(&MemoryDisk, &Path); 4] = [
        |disk, path| disk.remove(path).and_then(|()| disk.sync_directory(Path::new("log"))).unwrap(),
        |disk, path| change(disk, path, |bytes| bytes.truncate(SECTOR)),
        |disk, path| change(disk, path, |bytes| bytes.truncate(30)),
        |disk, path| change(disk, path, |bytes| bytes.fill(0)),
    ];
    for (path, spoil) in all.iter().flat_map(|path| spoilers.map(|spoil| (path, spoil))) {
        let (disk, lost) = (disk.after_power_loss(0), contents(&disk, path));
        spoil(&disk, path);
        let is_lost = |index| lost.windows(marker(1, index).len()).any(|it| it == marker(1, index));
        let host = Host::start(disk);
        assert_eq!(host.store.log.damage().found, 1);
        for index in (1..=40).filter(|&index| !is_lost(index)) {
            assert_eq!(host.store.log.read(session(0), Index(index), 1).unwrap(), notes(1, [index]));
        }
        // Lost entries are marked as unreadable. If the log's true end is not known, it must be called incomplete.
        assert!(matches!(state(&host, 0), (40, _) | (_, true)), "{:?}", host.found);
    }
}

#[test]
fn a_lost_last_frame_is_noticed_once_the_log_has_been_quiet() {
    let disk = after_a_quiet_moment(host_with(5));
    wipe_sector_of(&disk, &marker(1, 5));
    expect_for_good(disk, |host| assert_eq!(state(host, 0), (4, true)));
}

/// A sector is written whole or not at all, so this is no torn write, however new it is.
#[test]
fn a_small_last_frame_that_is_beyond_correction_is_noticed_at_once() {
    let disk = host_with(5).disk.after_power_loss(0);
    disk.remove(Path::new("log/statite.bounds")).ok();
    let (path, at) = find(&disk, &marker(1, 5));
    change(&disk, &path, |bytes| bytes[at..][..64].fill(0xff));
    expect_for_good(disk, |host| assert_eq!(state(host, 0), (4, true)));
}

#[test]
fn a_segment_that_has_lost_its_first_sector_loses_no_frame() {
    for count in [0, 40] {
        let disk = after_a_quiet_moment(host_with(count));
        for (path, byte) in segments(&disk).iter().flat_map(|path| [(path, 0), (path, 0xff)]) {
            let disk = disk.after_power_loss(0);
            change(&disk, path, |bytes| bytes[..SECTOR].fill(byte));
            expect_for_good(disk, |host| {
                assert_eq!(state(host, 0), (count, false));
                assert_eq!(host.entries(session(0), 1), notes(1, 1..=count));
            });
        }
    }
}

#[test]
fn a_first_sector_that_the_disk_keeps_refusing_does_not_stop_a_start() {
    let mut host = host_with(40);
    // It is written again, in case the oldest segment's first block is the one to go.
    host.write(session(0), Write::Metadata("header".into()));
    let disk = after_a_quiet_moment(host);
    let fills_two_blocks = |path: &PathBuf| contents(&disk, path).get(4096..).is_some_and(has_frames);
    let segment = segments(&disk).into_iter().find(fills_two_blocks).unwrap();
    for path in [segment, "log/statite.bounds".into()] {
        let disk = disk.after_power_loss(0);
        disk.spoil_start(&path);
        assert_eq!(Host::start(disk).entries(session(0), 40), notes(1, [40]));
    }
}

/// Neither has a backup that helps. The segment before shows that only one of them held frames.
#[test]
fn nor_does_that_of_a_spare_or_of_a_newest_segment_with_one_frame() {
    let mut host = host_with(2).lose_power(0);
    append(&mut host, 0, notes(1, [3]));
    let (disk, spare) = (host.disk.after_power_loss(0), PathBuf::from("log/0123456789abcdef.log"));
    let (newest, _) = find(&disk, &marker(1, 3));
    for (path, expected) in [(spare, (3, false)), (newest, (2, true))] {
        let disk = disk.after_power_loss(0);
        disk.create(&path).unwrap();
        change(&disk, &path, |bytes| bytes.resize(SEGMENT, 0));
        disk.spoil_start(&path);
        assert_eq!(state(&Host::start(disk), 0), expected);
    }
}

/// Refuses the first block of the file with this entry. A file that is refused altogether would stop the start.
fn refuse_block_before(disk: &MemoryDisk, index: u64) {
    let (path, _) = find(disk, &marker(1, index));
    change(disk, &path, |bytes| bytes.resize(SEGMENT.max(bytes.len()), 0));
    disk.spoil_start(&path);
}

/// Returns once the damaged segments have gone.
fn start_without_entry(disk: &MemoryDisk, index: u64) -> Host {
    let disk = disk.after_power_loss(0);
    refuse_block_before(&disk, index);
    let host = Host::start(disk);
    eventually("the damaged segments go", || !host.store.log.damage().segment_remains);
    host
}

/// Session 0 has three entries, and the last is alone in the newest segment.
fn disk_with_a_short_last_segment() -> MemoryDisk {
    let mut host = host_with(2).lose_power(0);
    append(&mut host, 0, notes(1, [3]));
    after_a_quiet_moment(host)
}

#[test]
fn frames_that_the_disk_refused_at_one_start_are_taken_back_at_the_next() {
    for (disk, last) in [(disk_with_a_short_last_segment(), 3), (after_a_quiet_moment(host_with(40)), 40)] {
        for index in [1, last] {
            let host = start_without_entry(&disk, index).lose_power(0);
            assert_eq!(state(&host, 0), (last, false), "without entry {index}");
            assert_eq!(host.entries(session(0), 1), notes(1, 1..=last));
            assert!(host.store.set_aside.is_empty(), "it is kept although nothing needs it");
        }
    }
}

fn cut_power_in_a_start(disk: &MemoryDisk, changes: u64) -> MemoryDisk {
    disk.fail_after(changes);
    // A start that has met the failure goes on trying for a while, and changes nothing more.
    let (starting, settings) =
        (Arc::new(disk.clone()), Settings { segment_bytes: SEGMENT as u64, ..<_>::default() });
    let start = std::thread::spawn(move || {
        Store::open(starting, Path::new("log"), Path::new("bases"), settings, drop).is_ok()
    });
    eventually("the start ends", || disk.has_stopped() || start.is_finished());
    disk.after_power_loss(changes)
}

#[test]
fn they_outlast_a_power_cut_at_any_step_of_keeping_them_or_of_taking_them_back() {
    let whole = disk_with_a_short_last_segment();
    let kept = start_without_entry(&whole, 3).disk.after_power_loss(0);
    for (changes, is_kept) in (0..40).flat_map(|changes| [(changes, false), (changes, true)]) {
        let disk = if is_kept { &kept } else { &whole }.after_power_loss(0);
        if !is_kept {
            refuse_block_before(&disk, 3);
        }
        let host = Host::start(cut_power_in_a_start(&disk, changes));
        assert_eq!(state(&host, 0), (3, false), "after {changes} changes");
        assert_eq!(host.entries(session(0), 1), notes(1, 1..=3));
    }
}

#[test]
fn they_outlast_a_refusal_that_goes_on_after_such_a_power_cut() {
    let whole = disk_with_a_short_last_segment();
    let (refused, _) = find(&whole, &marker(1, 1));
    let kept = Path::new("log/refused-0").join(refused.file_name().unwrap());
    for changes in 0..40 {
        let disk = whole.after_power_loss(0);
        refuse_block_before(&disk, 1);
        let disk = cut_power_in_a_start(&disk, changes);
        disk.spoil_start(if disk.open(&kept).is_ok() { &kept } else { &refused });
        let host = Host::start(disk);
        eventually("the damaged segments go", || !host.store.log.damage().segment_remains);
        let host = host.lose_power(0);
        assert_eq!(state(&host, 0), (3, false), "after {changes} changes");
        assert_eq!(host.entries(session(0), 1), notes(1, 1..=3));
    }
}

#[test]
fn the_entries_of_former_logs_are_taken_back_with_them() {
    let mut host = host_with(2);
    host.write(session(0), Write::Skip(at(1, 50)));
    let mut host = host.lose_power(0);
    append(&mut host, 0, notes(1, [51]));
    let host = start_without_entry(&after_a_quiet_moment(host), 51).lose_power(0);
    assert_eq!((state(&host, 0), host.store.set_aside.len()), ((51, false), 0));
    let former = host.store.log.read(session(0), Index(1), usize::MAX).ok();
    assert_eq!(former, Some(notes(1, 1..=2)));
}

#[test]
fn a_host_with_no_room_to_keep_them_does_not_start() {
    let disk = disk_with_a_short_last_segment();
    refuse_block_before(&disk, 3);
    disk.claim_room(0);
    let opened =
        Store::open(Arc::new(disk.clone()), Path::new("log"), Path::new("bases"), <_>::default(), drop);
    assert!(matches!(opened, Err(StoreError::NoRoomToKeep { .. })));
    assert_eq!(state(&Host::start(disk.after_power_loss(0)), 0), (3, false));
}

#[test]
fn they_undo_nothing_that_has_been_written_since() {
    let mut host = start_without_entry(&disk_with_a_short_last_segment(), 3);
    assert_eq!((state(&host, 0), host.store.set_aside.len()), ((2, true), 1));
    host.write(session(0), Write::Metadata("rejoined".into()));
    append(&mut host, 0, notes(2, [3]));
    let host = host.lose_power(0);
    assert_eq!(host.entries(session(0), 3), notes(2, [3]));
    assert!(host.store.set_aside.is_empty());
}

/// The entries that follow lie before the start that is found, where a skip keeps those of a former log.
#[test]
fn a_lost_skip_to_an_earlier_start_is_noticed() {
    let mut host = host_with(2);
    host.write(session(0), Write::Skip(at(1, 50)));
    host.submit(
        vec![(session(0), Write::Skip(at(1, 9))), (session(0), Write::Append(notes(1, [10])))],
        Default::default(),
    );
    assert!(host.settle());
    append(&mut host, 0, notes(1, [11]));
    host.write(session(0), Write::Metadata(format!("{:3000}", "header").into()));
    let disk = host.disk.after_power_loss(0);
    wipe_sector_of(&disk, &marker(1, 10));
    expect_for_good(disk, |host| assert!(state(host, 0).1, "it passes for whole"));
}

#[test]
fn a_last_segment_that_was_cut_short_is_noticed_at_once() {
    let mut host = host_with(1);
    let is_in_a_spare = |host: &Host, index| {
        let (path, at) = find(&host.disk.after_power_loss(0), &marker(1, index));
        at < SEGMENT / 2 && contents(&host.disk, &path).len() == SEGMENT
    };
    let last = (2..).find(|&index| {
        append(&mut host, 0, notes(1, [index]));
        is_in_a_spare(&host, index)
    });
    let (last, disk) = (last.unwrap(), host.disk.after_power_loss(0));
    let (path, at) = find(&disk, &marker(1, last));
    change(&disk, &path, |bytes| bytes.truncate(at / SECTOR * SECTOR));
    expect_for_good(disk, |host| assert_eq!(state(host, 0), (last - 1, true)));
}

#[test]
fn entries_whose_metadata_is_lost_are_kept_and_reported() {
    let disk = host_with(5).disk.after_power_loss(0);
    wipe_sector_of(&disk, b"header");
    expect_for_good(disk, |host| {
        assert_eq!(host.found, []);
        assert_eq!(host.store.unexplained, [format!("entries of session {}", session(0))]);
        assert_eq!(host.entries(session(0), 1), notes(1, 1..=5));
    });
}

#[test]
fn other_programs_files_are_left_alone_whatever_their_names() {
    let disk = MemoryDisk::default();
    let names =
        ["service.log", "0123456789abcdef.log", "letter.draft", "2027-1-5.scrap", "a.base", "a.bundle"];
    let paths = ["log", "bases"].map(|directory| names.map(|name| Path::new(directory).join(name))).concat();
    for path in &paths {
        disk.create(path).and_then(|file| file.write_at(0, &[7; SECTOR]).and_then(|()| file.sync())).unwrap();
    }
    disk.create(Path::new("log/empty.log")).unwrap();
    // The pool deletes in order, so it has dealt with anything older once this has gone.
    let own = Path::new("bases/00000000000000aa.draft");
    disk.create(own).unwrap();
    let mut host = Host::start(disk);
    join(&mut host, 0);
    eventually("the pool is done", || host.disk.list(Path::new("bases")).unwrap().len() <= names.len());
    assert_eq!(host.store.unexplained, ["log/0123456789abcdef.log"]);
    paths.iter().for_each(|path| assert_eq!(contents(&host.disk, path), [7; SECTOR]));
    assert!(host.disk.open(Path::new("log/empty.log")).is_ok());
}

#[test]
fn a_log_of_an_earlier_version_is_refused_and_not_changed() {
    let disk = host_with(5).disk.after_power_loss(0);
    change(&disk, &segments(&disk)[0], |bytes| {
        bytes[8] = 1;
        let checksum = xxhash_rust::xxh3::xxh3_64(&bytes[..56]);
        bytes[56..64].copy_from_slice(&checksum.to_le_bytes());
        bytes[64..SECTOR].fill(0);
    });
    disk.fail_after(0);
    let opened = Store::open(Arc::new(disk), "log".as_ref(), "bases".as_ref(), Settings::default(), drop);
    assert!(matches!(opened, Err(StoreError::Version { version: 1, .. })));
}

#[test]
fn no_single_failed_call_stops_a_start_or_loses_anything() {
    let disk = host_with(30).disk.after_power_loss(0);
    for calls in 0.. {
        let disk = disk.after_power_loss(0);
        disk.fail_once_after(calls);
        let host = Host::start(disk);
        let has_failed = host.disk.has_failed_once();
        assert_eq!((state(&host, 0), host.store.log.damage().found), ((30, false), 0));
        if !has_failed {
            return assert!(calls > 10);
        }
    }
}

#[derive(Clone, Debug)]
enum Harm {
    Remove,
    Cut(prop::sample::Index),
    Overwrite(prop::sample::Index, usize, u8),
}

fn harms() -> impl Strategy<Value = Vec<(prop::sample::Index, Harm)>> {
    let overwrite = (any::<prop::sample::Index>(), 1..3000_usize, prop_oneof![Just(0), any::<u8>()]);
    let harm = prop_oneof![
        1 => Just(Harm::Remove),
        1 => any::<prop::sample::Index>().prop_map(Harm::Cut),
        4 => overwrite.prop_map(|(at, len, byte)| Harm::Overwrite(at, len, byte)),
    ];
    prop::collection::vec((any::<prop::sample::Index>(), harm), 1..4)
}

/// Whatever is found of a session was once its log, or the beginning of it. Unless it is called incomplete, it is the
/// last such log, and the metadata is the last too.
fn expect_only_truth(host: &Host, history: &[Model]) {
    for found in &host.found {
        let Stored::Member { session, metadata, log, incomplete, .. } = found else { continue };
        let past = history.iter().filter_map(|model| match model.0.get(session)? {
            Kept::Member { start, entries, .. } => Some((*start, entries)),
            Kept::Retired(_) => None,
        });
        // Trimming forgets entries, so each is judged with the one before it: that pair must have been in one log.
        let mut before = log.start;
        for index in (log.start.index.0 + 1..=log.last.0).map(Index) {
            let term = log.term_starts.iter().rfind(|it| it.index <= index).unwrap().term;
            let (position, read) = (Position { term, index }, host.store.log.read(*session, index, 0).ok());
            let was_next = |(start, entries): (Position, &Vec<Entry>)| {
                let positions = std::iter::once(start).chain(entries.iter().map(|it| it.position));
                let mut pairs = positions
                    .zip(entries)
                    .filter(|&(previous, it)| (previous, it.position) == (before, position));
                pairs.any(|(_, it)| read.as_ref().is_none_or(|read| read[0] == *it))
            };
            assert!(past.clone().any(was_next), "{position} never followed {before}");
            before = position;
        }
        if !incomplete {
            let Some(Kept::Member { metadata: last, start, entries }) =
                history.last().unwrap().0.get(session)
            else {
                panic!("{found:?} has come back")
            };
            assert_eq!((metadata, before), (last, entries.last().map_or(*start, |it| it.position)));
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, max_shrink_iters: 0, ..Default::default() })]

    #[test]
    fn no_damage_makes_up_a_history_or_passes_for_a_whole_log(batches in batches(100), harms in harms(), seed: u64) {
        let mut host = Host::start(MemoryDisk::default());
        let single_writes: Vec<_> = batches.concat().into_iter().map(|write| vec![write]).collect();
        let history = play(&mut host, &single_writes, 1, &mut 0);
        // The end of a log that is still busy has tests of its own. A restart begins a segment, which is spared.
        let mut host = host.lose_power(0);
        // Twice, since a sector's stamp can split one.
        host.write(session(9), Write::Retire("the end, the end".into()));
        let disk = host.disk.after_power_loss(0);
        let mut all = segments(&disk);
        all.truncate(all.iter().position(|path| *path == find(&disk, b"the end").0).unwrap());
        prop_assume!(!all.is_empty());
        for (which, harm) in harms {
            let path = which.get(&all);
            change(&disk, path, |bytes| match harm {
                _ if bytes.is_empty() => {}
                Harm::Remove => bytes.clear(),
                Harm::Cut(at) => bytes.truncate(at.index(bytes.len())),
                Harm::Overwrite(at, len, byte) => {
                    let at = at.index(bytes.len());
                    bytes[at..].iter_mut().take(len).for_each(|it| *it = byte);
                }
            });
        }
        let host = Host::start(disk);
        expect_only_truth(&host, &history);
        let host = host.lose_power(seed);
        eventually("the damaged segments go", || !host.store.log.damage().segment_remains);
        expect_only_truth(&host.lose_power(seed), &history);
    }
}

/// Zeroes or overwrites the first sector of both files, and demands that a shorter log is not offered as whole.
fn lose_first_sectors(disk: &MemoryDisk, paths: [&Path; 2], byte: u8) {
    let disk = disk.after_power_loss(0);
    paths.into_iter().for_each(|path| change(&disk, path, |bytes| bytes[..SECTOR].fill(byte)));
    if let Some(Stored::Member { log, incomplete: false, .. }) = Host::start(disk).found.first() {
        assert_eq!(log.last, Index(40), "a short log passes for a whole one");
    }
}

#[test]
fn no_two_segments_that_have_lost_their_first_sectors_leave_a_short_log_that_passes_for_whole() {
    let disk = after_a_quiet_moment(host_with(40));
    let paths = segments(&disk);
    for (one, other) in paths.iter().flat_map(|one| paths.iter().map(move |other| (one, other))) {
        [0, 0xff].into_iter().for_each(|byte| lose_first_sectors(&disk, [one, other], byte));
    }
}

/// Such a segment looks like a spare.
#[test]
fn a_newest_segment_that_has_lost_its_first_sector_is_noticed_even_without_the_bounds() {
    let disk = after_a_quiet_moment(host_with(40));
    lose_first_sectors(&disk, [&segments(&disk).pop().unwrap(), Path::new("log/statite.bounds")], 0);
}
