//! The log on a real disk.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use crossbeam_channel::Receiver;
use statite_protocol::{Index, Stored, Ticket, Write};
use statite_store::{Disk, LogEvent, RealDisk, Settings, Store};

use crate::{LONG, at, entry, session};

fn open(directory: &Path) -> (Store, Vec<Stored>, Receiver<LogEvent>) {
    let (sender, events) = crossbeam_channel::unbounded();
    let settings = Settings { segment_bytes: 256 << 10, ..Settings::default() };
    let (store, found) =
        Store::open(Arc::new(RealDisk), directory, directory, settings, move |it| drop(sender.send(it)))
            .unwrap();
    (store, found, events)
}

fn settle(events: &Receiver<LogEvent>, ticket: Ticket) {
    while !matches!(events.recv_timeout(LONG).unwrap(), LogEvent::Synced(it) if it == ticket) {}
}

#[test]
fn batches_and_carries_make_one_log() {
    let directory = tempfile::tempdir().unwrap();
    let (store, _, events) = open(directory.path());
    // Another session's trims and a quiet one's entries keep the cleaner carrying meanwhile.
    let metadata = [1, 2].map(|it| (session(it), Write::Metadata("header".into())));
    store.log.submit(Ticket(1), metadata.into(), Duration::ZERO).unwrap();
    let mut entries = Vec::new();
    for index in 1..=600 {
        entries.push(entry(at(1, index), 100));
        let bulk = entry(at(1, index), if index % 50 == 0 { 100 << 10 } else { 5 << 10 });
        let writes = vec![
            (session(1), Write::Append(entries[entries.len() - 1..].to_vec())),
            (session(2), Write::Append(vec![bulk])),
            (session(2), Write::Trim(at(1, index))),
        ];
        store.log.submit(Ticket(index + 1), writes, Duration::from_micros(index % 3 * 200)).unwrap();
        settle(&events, Ticket(index + 1));
        assert_eq!(store.log.read(session(1), Index(index), 0).unwrap(), entries[entries.len() - 1..]);
    }

    drop(store);
    let (store, ..) = open(directory.path());
    assert_eq!(store.log.read(session(1), Index(1), usize::MAX).unwrap(), entries);
}

#[test]
fn a_last_frame_is_missed_at_once() {
    let directory = tempfile::tempdir().unwrap();
    let (store, _, events) = open(directory.path());
    for ticket in (1..=100).map(Ticket) {
        let writes = vec![(session(1), Write::Metadata(format!("metadata {}.", ticket.0).into()))];
        store.log.submit(ticket, writes, Duration::ZERO).unwrap();
        settle(&events, ticket);
    }
    drop(store);

    let marker = b"metadata 100.";
    fs::remove_file(directory.path().join("statite.bounds")).ok();
    for path in RealDisk.list(directory.path()).unwrap() {
        let mut bytes = fs::read(&path).unwrap_or_default();
        if let Some(at) = bytes.windows(marker.len()).position(|it| it == marker) {
            bytes[at / 512 * 512..].fill(0);
            fs::write(path, bytes).unwrap();
        }
    }
    let (_, found, _) = open(directory.path());
    assert!(matches!(found[..], [] | [Stored::Member { incomplete: true, .. }]), "{found:?}");
}
