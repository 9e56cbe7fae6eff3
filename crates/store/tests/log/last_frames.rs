//! Damage to the newest frames, at once after they were reported, when it looks just like a torn write.

use std::path::{Path, PathBuf};
use std::time::Duration;

use statite_protocol::{Entry, Stored, Write};
use statite_store::{Disk, MemoryDisk};

use crate::damaged::{SECTOR, change, contents, segments, state};
use crate::{Host, at, entry, session};

const LAST: u8 = 0xa5;

/// Session 0 has `count` small entries. The cleaner waits, so nothing moves.
fn host_with(count: u64) -> Host {
    let mut host = Host::start(MemoryDisk::default());
    host.disk.hold_allocations(true);
    host.write(session(0), Write::Metadata("header".into()));
    (1..=count).for_each(|index| host.write(session(0), Write::Append(vec![entry(at(1, index), 300)])));
    host
}

fn last_write(index: u64, len: usize) -> Write {
    Write::Append(vec![Entry { data: vec![LAST; len].into(), ..entry(at(1, index), 1) }])
}

/// The bounds may have followed the log's end by now, or not. Without them, every run tests the harder case.
fn cut_power(host: Host, seed: u64) -> MemoryDisk {
    let disk = host.disk.after_power_loss(seed);
    host.disk.hold_allocations(false);
    disk.remove(Path::new("log/statite.bounds")).ok();
    disk.sync_directory(Path::new("log")).unwrap();
    disk
}

/// The newest segment, and the sector in which the last entry begins.
fn last_entry(disk: &MemoryDisk) -> (PathBuf, usize) {
    let path = segments(disk).pop().unwrap();
    let at = contents(disk, &path).windows(32).position(|it| it == [LAST; 32]).unwrap();
    (path, at / SECTOR * SECTOR)
}

/// Spoils the log's end in many ways, each time on a copy of the disk, which is then opened twice.
fn expect_every_loss_noticed(disk: &MemoryDisk, last: u64) {
    let (path, at) = last_entry(disk);
    let len = contents(disk, &path).len();
    let (first, rest) = (0..SECTOR, at..len);
    let losses = [
        [at..at + SECTOR, 0..0],
        [(at + SECTOR).min(len - SECTOR)..len, 0..0],
        [rest.clone(), 0..0],
        [rest.clone(), first],
        [rest.clone(), SECTOR..2 * SECTOR],
        [rest, 0..2 * SECTOR],
        [0..len, 0..0],
    ];
    for (ranges, byte) in losses.iter().flat_map(|ranges| [(ranges, 0), (ranges, 0x5a)]) {
        let disk = disk.after_power_loss(0);
        change(&disk, &path, |bytes| ranges.iter().for_each(|range| bytes[range.clone()].fill(byte)));
        let host = Host::start(disk);
        for host in [Host::start(host.disk.after_power_loss(0)), host] {
            if let Some(Stored::Member { log, incomplete: false, .. }) = host.found.first() {
                assert_eq!(log.last.0, last, "a short log passes for a whole one, with {byte} in {ranges:?}");
            }
        }
    }
}

/// The cleaner's first pass can come late, and copy older entries past the last. That log does not end in it.
fn log_ending_in(count: u64, len: usize) -> MemoryDisk {
    let holds_last =
        |disk: &MemoryDisk, path: &PathBuf| contents(disk, path).windows(32).any(|it| it == [LAST; 32]);
    let mut logs = (0..20).map(|_| {
        let mut host = host_with(count);
        host.write(session(0), last_write(count + 1, len));
        let disk = cut_power(host, 0);
        assert!(segments(&disk).iter().any(|it| holds_last(&disk, it)), "a synced entry was lost");
        disk
    });
    logs.find(|disk| holds_last(disk, segments(disk).last().unwrap())).expect("the cleaner never waits")
}

/// The counts put the last frame at each place in a segment, the first included.
#[test]
fn a_last_frame_of_any_length_is_missed_at_once_whether_it_is_zeroed_or_overwritten() {
    for (count, len) in (0..20).flat_map(|count| [100, 1500, 20_000].map(|len| (count, len))) {
        expect_every_loss_noticed(&log_ending_in(count, len), count + 1);
    }
}

/// The host never reported it, but will offer it to others from now on.
#[test]
fn so_is_a_frame_that_a_restart_found_whole_after_its_write_was_cut_short() {
    let mut found = 0;
    for (count, changes) in (0..20).flat_map(|count| (1..9).map(move |changes| (count, changes))) {
        let mut host = host_with(count);
        host.disk.fail_after(changes);
        host.submit(vec![(session(0), last_write(count + 1, 1500))], Duration::ZERO);
        let is_reported = host.settle();
        let disk = cut_power(host, changes);
        disk.hold_allocations(true);
        let host = Host::start(disk);
        let ((last, is_incomplete), disk) = (state(&host, 0), cut_power(host, 0));
        assert!(!is_incomplete, "a power cut was taken for damage");
        if !is_reported && last > count {
            found += 1;
            expect_every_loss_noticed(&disk, count + 1);
        }
    }
    assert!(found > 0, "no write was cut short just after its frame");
}

#[test]
fn the_log_moves_on_from_a_segment_whose_first_sector_has_gone_bad() {
    let mut host = host_with(3);
    segments(&host.disk).iter().for_each(|path| host.disk.spoil_start(path));
    host.disk.hold_allocations(false);
    (4..40).for_each(|index| host.write(session(0), Write::Append(vec![entry(at(1, index), 300)])));
}
