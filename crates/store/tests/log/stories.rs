//! Behaviour that a random history would not pin down.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use bytes::Bytes;
use statite_protocol::{Entry, Index, Stored, Ticket, Write};
use statite_store::{LogEvent, MAX_BATCH_BYTES, MemoryDisk, Refused, Settings};

use crate::damaged::{contents, segments};
use crate::{Host, LONG, SEGMENT, at, entry, eventually, session};

fn host_with_sessions(count: u8) -> Host {
    let mut host = Host::start(MemoryDisk::default());
    (0..count).for_each(|number| host.write(session(number), Write::Metadata("header".into())));
    host
}

#[test]
fn a_host_without_sessions_uses_no_disk() {
    let host = Host::start(MemoryDisk::default());
    let disk = host.disk.clone();
    drop(host);
    assert_eq!(disk.used_bytes(), 0);
}

#[test]
fn an_idle_session_and_a_tombstone_do_not_pin_the_space_of_a_busy_one() {
    let mut host = host_with_sessions(3);
    let idle: Vec<_> = (1..=4).map(|index| entry(at(1, index), 1000)).collect();
    host.write(session(0), Write::Append(idle.clone()));
    host.write(session(1), Write::Retire("gone".into()));
    for index in 1..=2000 {
        host.write(session(2), Write::Append(vec![entry(at(1, index), 1000)]));
        host.write(session(2), Write::Trim(at(1, index)));
        assert_eq!(host.entries(session(0), 1), idle, "reading must not notice the carrying");
    }
    eventually("reclaiming", || host.store.log.disk_bytes() <= 6 * SEGMENT as u64);
    // Reclaimed files are deleted on another thread. This wait is shorter than a spare is kept.
    eventually("deleting", || host.disk.used_bytes() < 50 * SEGMENT);

    let host = host.lose_power(0);
    assert_eq!(host.entries(session(0), 1), idle);
    assert_eq!(host.found[1], Stored::Retired { session: session(1), tombstone: "gone".into() });
}

/// Their logs fill a little over twice their live size, and every segment ends up holding entries of only one.
#[test]
fn sessions_that_trim_in_turn_have_no_entry_written_twice() {
    const SESSIONS: u64 = 20;
    let settings = Settings { segment_bytes: 64 << 10, ..Settings::default() };
    let mut host = Host::start_with(MemoryDisk::default(), settings);
    let marked = |index| Entry { data: format!("<{index}>{:400}", "").into(), ..entry(at(1, index), 1) };
    let copies = |host: &Host, index| {
        let (disk, marker) = (host.disk.after_power_loss(0), format!("<{index}>"));
        let holds =
            |path: &PathBuf| contents(&disk, path).windows(marker.len()).any(|it| it == marker.as_bytes());
        Vec::from_iter(segments(&disk).into_iter().filter(holds))
    };
    let mut home = Vec::new();
    for index in 1..15 * SESSIONS {
        let append = |n| Write::Append(vec![if n == 0 { marked(index) } else { entry(at(1, index), 400) }]);
        host.submit((0..SESSIONS as u8).map(|n| (session(n), append(n))).collect(), Duration::ZERO);
        assert!(host.settle());
        if index % 5 == 0 {
            host.write(session((index / 5 % SESSIONS) as u8), Write::Trim(at(1, index)));
            // The cleaner gets its chance.
            std::thread::sleep(Duration::from_millis(10));
        }
        if index == 10 * SESSIONS + 1 {
            home = copies(&host, index);
        }
    }
    assert_eq!((home.len(), copies(&host, 10 * SESSIONS + 1)), (1, home));
}

#[test]
fn a_skip_keeps_the_earlier_entries_through_reclaiming_and_restarts_until_a_trim() {
    let mut host = host_with_sessions(2);
    let run =
        |term, indexes: std::ops::Range<u64>| Vec::from_iter(indexes.map(|it| entry(at(term, it), 100)));
    host.write(session(0), Write::Append(run(1, 1..12)));
    host.write(session(0), Write::Skip(at(2, 9)));
    host.write(session(0), Write::Append(run(2, 10..11)));
    let has_only_the_new_log = |host: &Host| {
        let Stored::Member { log, incomplete, .. } = &host.found[0] else { return false };
        (log.start, log.last, *incomplete) == (at(2, 9), Index(10), false)
    };
    for round in 0..3 {
        host = host.lose_power(round);
        assert!(has_only_the_new_log(&host), "{:?}", host.found);
        assert_eq!([1, 10].map(|from| host.entries(session(0), from)), [run(1, 1..9), run(2, 10..11)]);
        for index in 100 * round + 1..=100 * (round + 1) {
            host.write(session(1), Write::Append(vec![entry(at(1, index), 1000)]));
            host.write(session(1), Write::Trim(at(1, index)));
        }
        eventually("reclaiming", || host.store.log.disk_bytes() <= 6 * SEGMENT as u64);
    }
    host.write(session(0), Write::Trim(at(2, 9)));
    let host = host.lose_power(0);
    assert!(has_only_the_new_log(&host) && host.entries(session(0), 1).is_empty());
}

#[test]
fn a_batch_that_may_wait_does_so_until_an_urgent_one_takes_it_along() {
    let mut host = host_with_sessions(1);
    host.submit(vec![(session(0), Write::Append(vec![entry(at(1, 1), 10)]))], Duration::from_secs(3600));
    assert!(host.events.recv_timeout(Duration::from_millis(50)).is_err());
    host.submit(Vec::new(), Duration::ZERO);
    assert!(host.settle());
    assert_eq!(host.entries(session(0), 1).len(), 1);
}

/// Blanking a segment must not overwrite its first frames too. If those sectors reached the disk and the
/// header's did not, recovery would stop in the oldest segment and drop the whole log.
#[test]
fn power_loss_while_a_segment_is_being_recycled_loses_nothing() {
    let mut host = host_with_sessions(1);
    host.disk.delay_syncs([Duration::from_millis(2); 1000]);
    for index in 1..=120 {
        let (newest, trim) = (entry(at(1, index + 1), 3000), Write::Trim(at(1, index)));
        host.submit(
            vec![(session(0), trim), (session(0), Write::Append(vec![newest.clone()]))],
            Duration::ZERO,
        );
        assert!(host.settle());
        for seed in 4 * index..4 * index + 4 {
            let found = Host::start(host.disk.after_power_loss(seed)).entries(session(0), index + 1);
            assert!(found == [newest.clone()], "entry {index} was lost");
        }
    }
}

#[test]
fn a_full_disk_is_reported_and_so_is_its_end() {
    let mut host = host_with_sessions(1);
    host.disk.fail_after(0);
    host.submit(vec![(session(0), Write::Append(vec![entry(at(1, 1), 10)]))], Duration::ZERO);
    assert!(matches!(host.events.recv_timeout(LONG), Ok(LogEvent::Stalled(_))));
    assert!(host.events.recv_timeout(Duration::from_millis(100)).is_err());
    assert_eq!(host.entries(session(0), 1), []);

    host.disk.heal();
    assert!(matches!(host.events.recv_timeout(LONG), Ok(LogEvent::Resumed)));
    assert!(host.settle());
}

#[test]
fn a_disk_that_is_nearly_full_is_reported_while_it_can_still_be_written() {
    let mut host = host_with_sessions(1);
    let next_warning = |host: &Host| loop {
        if let LogEvent::NearlyFull(nearly_full) = host.events.recv_timeout(LONG).unwrap() {
            break nearly_full;
        }
    };
    host.disk.claim_room(100 << 20);
    host.submit(vec![(session(0), Write::Append(vec![entry(at(1, 1), SEGMENT)]))], Duration::ZERO);
    assert!(next_warning(&host));
    host.write(session(0), Write::Trim(at(1, 1)));

    host.disk.claim_room(1 << 30);
    assert!(!next_warning(&host));
}

/// Requests go through the cache of whole segments, and direct reads do not.
#[test]
fn sessions_that_share_segments_are_each_read_their_own_latest_entries() {
    let mut host = host_with_sessions(3);
    for (term, indexes) in [(1, 1..=30), (2, 28..=40), (3, 12..=50)] {
        for index in indexes {
            let append = |n| (session(n), Write::Append(vec![entry(at(term, index), 100 + usize::from(n))]));
            host.submit((0..3).map(append).collect(), Duration::ZERO);
            assert!(host.settle());
        }
        for (n, from) in [(0, 1), (1, 1), (2, 9), (0, 29)] {
            host.store.log.request(session(n), Index(from), usize::MAX);
            let Ok(LogEvent::Read { entries, .. }) = host.events.recv_timeout(LONG) else {
                panic!("no answer")
            };
            assert_eq!(entries.last().map(|entry| entry.position.term.0), Some(term));
            assert_eq!(entries, host.entries(session(n), from));
        }
    }
}

#[test]
fn a_read_stops_at_its_limit_but_always_makes_progress() {
    let mut host = host_with_sessions(1);
    host.write(session(0), Write::Append((1..=9).map(|index| entry(at(1, index), 1000)).collect()));
    host.write(session(0), Write::Trim(at(1, 2)));
    let answer = |from, max_bytes| {
        host.store.log.request(session(0), Index(from), max_bytes);
        let Ok(LogEvent::Read { entries, .. }) = host.events.recv_timeout(LONG) else { panic!("no answer") };
        entries.iter().map(|entry| entry.position.index.0).collect::<Vec<_>>()
    };
    assert_eq!(answer(4, 0), [4]);
    assert_eq!(answer(4, 2500), [4, 5, 6]);
    assert!(answer(2, 2500).is_empty() && answer(10, 2500).is_empty());
}

#[test]
fn an_oversized_batch_is_refused() {
    let host = Host::start(MemoryDisk::default());
    let writes = vec![(session(0), Write::Metadata(Bytes::from(vec![0; MAX_BATCH_BYTES])))];
    assert!(matches!(host.store.log.submit(Ticket(1), writes, Duration::ZERO), Err(Refused::TooLarge(_))));
}

#[test]
fn a_batch_that_is_oversized_only_with_all_its_sessions_is_written() {
    let mut host = Host::start_with(MemoryDisk::default(), Settings::default());
    let large = entry(at(1, 1), MAX_BATCH_BYTES / 16);
    let writes = |number| {
        [Write::Metadata(Bytes::from("m")), Write::Append(vec![large.clone()])]
            .map(|it| (session(number), it))
    };
    host.submit((0..17).flat_map(writes).collect(), Duration::ZERO);
    assert!(host.settle());
    let host = host.lose_power(1);
    assert!((0..17).all(|number| host.entries(session(number), 1) == std::slice::from_ref(&large)));
}

#[test]
fn a_caller_that_syncs_for_itself_has_the_report_when_it_returns() {
    let host = Host::start(MemoryDisk::default());
    let entries = vec![entry(at(1, 1), 100)];
    host.store.log.queue(Ticket(1), &[(session(1), Write::Append(entries.clone()))]).unwrap();
    assert!(host.events.is_empty(), "queueing starts no sync");

    host.store.log.syncer()();
    assert!(matches!(host.events.try_recv(), Ok(LogEvent::Synced(Ticket(1)))));
    assert_eq!(host.lose_power(1).entries(session(1), 1), entries);
}

#[test]
fn batches_stay_in_order_when_the_caller_and_the_writer_both_sync() {
    let mut host = Host::start(MemoryDisk::default());
    let entries = Vec::from_iter((1..=300).map(|index| entry(at(1, index), 900)));
    for (count, entry) in entries.iter().enumerate() {
        host.submitted.0 += 1;
        host.store.log.queue(host.submitted, &[(session(1), Write::Append(vec![entry.clone()]))]).unwrap();
        // Twenty batches are more than one frame takes, so the writer has to finish what the caller began.
        match count % 30 {
            0..5 => host.store.log.sync_by(Instant::now()),
            5..10 | 29 => host.store.log.syncer()(),
            _ => {}
        }
    }
    assert!(host.settle());
    assert_eq!(host.lose_power(2).entries(session(1), 1), entries);
}
