//! Frames that rot while the log is open.

use std::time::Duration;

use statite_protocol::{Entry, Index, Position, Stored, Write};
use statite_store::{Disk, LogEvent, MemoryDisk, Settings};

use crate::{Host, LONG, SEGMENT, at, entry, eventually, session};

const ROTTEN: Position = Position { term: statite_protocol::Term(1), index: Index(3) };

fn entries(indexes: impl IntoIterator<Item = u64>) -> Vec<Entry> {
    indexes.into_iter().map(|index| entry(at(1, index), 200)).collect()
}

fn rotten_host() -> Host {
    rot(Host::start(MemoryDisk::default()))
}

/// Sessions 0 and 1 have five entries each, in frames that alternate. The third of session 0 has rotted.
fn rot(mut host: Host) -> Host {
    (0..3).for_each(|number| host.write(session(number), Write::Metadata("header".into())));
    for entry in entries(1..=5) {
        let data = if entry.position == ROTTEN { "MARKER".into() } else { entry.data.clone() };
        host.write(session(0), Write::Append(vec![Entry { data, ..entry.clone() }]));
        host.write(session(1), Write::Append(vec![entry]));
    }
    assert!(host.disk.corrupt_marker(b"MARKER") > 0);
    host
}

fn expect_report(host: &Host) {
    loop {
        if let LogEvent::Damaged { session: of, through } = host.events.recv_timeout(LONG).unwrap() {
            return assert_eq!((of, through), (session(0), ROTTEN));
        }
    }
}

fn expect_all_else_kept(host: &Host) {
    assert_eq!(host.entries(session(0), 1), entries(1..=2));
    assert!(host.store.log.read(session(0), ROTTEN.index, usize::MAX).is_err());
    assert_eq!(host.entries(session(0), 4), entries(4..=5));
    assert_eq!(host.entries(session(1), 1), entries(1..=5));
}

#[test]
fn a_rotten_entry_does_not_stop_reclaiming() {
    let mut host = rotten_host();
    for index in 1..=500 {
        host.write(session(2), Write::Append(vec![entry(at(1, index), 1000)]));
        host.write(session(2), Write::Trim(at(1, index)));
    }
    eventually("reclaiming", || host.store.log.disk_bytes() <= 6 * SEGMENT as u64);
    expect_all_else_kept(&host);
    let damage = host.store.log.damage();
    assert_eq!((damage.found, damage.sessions), (1, 1));
}

/// Reopening cannot tell whose entries a lost frame held, so one that is known of must not be left in an idle log.
#[test]
fn damage_that_a_read_finds_is_cleared_out_and_remembered_until_it_is_trimmed() {
    let host = rotten_host();
    expect_all_else_kept(&host);
    expect_report(&host);
    eventually("the segment goes", || !host.store.log.damage().segment_remains);

    let mut host = host.lose_power(0);
    assert!(matches!(&host.found[0], Stored::Member { log, .. } if log.last == Index(5)));
    expect_report(&host);
    expect_all_else_kept(&host);
    assert!(!host.store.log.damage().is_healed());

    host.write(session(0), Write::Trim(ROTTEN));
    assert!(host.store.log.damage().is_healed());
    assert_eq!(host.lose_power(0).entries(session(0), 4), entries(4..=5));
}

#[test]
fn entries_that_are_sent_again_replace_unreadable_ones() {
    let mut host = rotten_host();
    expect_all_else_kept(&host);
    host.write(session(0), Write::Append(entries(3..=6)));
    eventually("healing", || host.store.log.damage().is_healed());
    assert_eq!(host.lose_power(0).entries(session(0), 1), entries(1..=6));
}

#[test]
fn damage_is_found_although_nothing_reads_the_entries() {
    let scrub_interval = Duration::from_millis(1);
    let settings = Settings { segment_bytes: SEGMENT as u64, scrub_interval, ..Settings::default() };
    let host = rot(Host::start_with(MemoryDisk::default(), settings));
    eventually("the damage is found", || host.store.log.damage().sessions == 1);
    expect_all_else_kept(&host);
}

/// The head is among them, which the log can still write to.
#[test]
fn deleted_segments_are_noticed_and_what_follows_them_is_kept() {
    let scrub_interval = Duration::from_millis(1);
    let settings = Settings { segment_bytes: SEGMENT as u64, scrub_interval, ..Settings::default() };
    let mut host = Host::start_with(MemoryDisk::default(), settings);
    host.write(session(0), Write::Metadata("header".into()));
    host.write(session(0), Write::Append(entries(1..=3)));
    let paths = host.disk.list("log".as_ref()).unwrap();
    for path in paths.iter().filter(|path| path.extension().is_some_and(|it| it == "log")) {
        host.disk.remove(path).ok();
    }
    expect_report(&host);
    eventually("the segment goes", || !host.store.log.damage().segment_remains);

    host.write(session(0), Write::Trim(ROTTEN));
    host.write(session(0), Write::Append(entries(4..=5)));
    let host = host.lose_power(0);
    assert!(matches!(&host.found[0], Stored::Member { incomplete: false, .. }));
    assert_eq!(host.entries(session(0), 4), entries(4..=5));
}
