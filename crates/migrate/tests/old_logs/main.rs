//! Logs that the stores of `171906a` (version 1) and `bf8c219` (version 3) wrote, whole, torn and damaged.

mod script;

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use script::{BUSY, QUIET, RETIRED, at, entries};
use statite_migrate::log::{Convert, OldLog};
use statite_protocol::{Entry, EntryKind, Position, SessionId, Stored};
use statite_store::{Disk, MemoryDisk, Settings, Store};

struct Unchanged;

impl Convert for Unchanged {
    fn metadata(&mut self, _: SessionId, old: &[u8]) -> io::Result<Bytes> {
        Ok(old.to_vec().into())
    }

    fn tombstone(&mut self, _: SessionId, old: &[u8]) -> io::Result<Bytes> {
        Ok(old.to_vec().into())
    }

    fn entry(&mut self, _: SessionId, position: Position, kind: u32, old: &[u8]) -> io::Result<Entry> {
        Ok(Entry {
            position,
            kind: [EntryKind::Turns, EntryKind::Crew][kind as usize],
            data: old.to_vec().into(),
        })
    }
}

type Files = BTreeMap<PathBuf, Vec<u8>>;
/// Each session, and the entries that can be read from its start on.
type Found = BTreeMap<SessionId, (Stored, Vec<Entry>)>;

fn files(version: u64) -> Files {
    let directory = format!("{}/tests/old_logs/version-{version}", env!("CARGO_MANIFEST_DIR"));
    let read =
        |it: std::fs::DirEntry| (Path::new("old").join(it.file_name()), std::fs::read(it.path()).unwrap());
    std::fs::read_dir(directory).unwrap().map(|it| read(it.unwrap())).collect()
}

fn disk_with(files: &Files) -> MemoryDisk {
    let disk = MemoryDisk::default();
    for (path, bytes) in files {
        let file = disk.create(path).unwrap();
        file.write_at(0, bytes).and_then(|()| file.sync()).unwrap();
    }
    disk
}

fn open(disk: MemoryDisk, directory: &str) -> Found {
    let settings = Settings { segment_bytes: 8 << 10, ..Settings::default() };
    let (store, stored) =
        Store::open(Arc::new(disk), Path::new(directory), Path::new("bases"), settings, drop).unwrap();
    let with_entries = |stored: Stored| {
        let entries = match &stored {
            Stored::Member { session, log, .. } => {
                store.log.read(*session, log.start.index.next(), usize::MAX).ok()
            }
            Stored::Retired { .. } => None,
        };
        (stored.session(), (stored, entries.unwrap_or_default()))
    };
    stored.into_iter().map(with_entries).collect()
}

fn migrate(files: &Files) -> Found {
    let disk = disk_with(files);
    let old = OldLog::read(&disk, Path::new("old")).unwrap().unwrap();
    old.rewrite(&disk, Path::new("new"), &mut Unchanged).unwrap();
    open(disk.after_power_loss(0), "new")
}

/// The file and offset of the first copy of `marker`.
fn find(files: &Files, marker: &str) -> (PathBuf, usize) {
    let within = |bytes: &[u8]| bytes.windows(marker.len()).position(|it| it == marker.as_bytes());
    files.iter().find_map(|(path, bytes)| Some((path.clone(), within(bytes)?))).unwrap()
}

fn without_sector(files: &Files, (path, offset): (PathBuf, usize)) -> Files {
    let mut files = files.clone();
    files.get_mut(&path).unwrap()[offset / 512 * 512..][..512].fill(0);
    files
}

fn is_incomplete(found: &Found, session: SessionId) -> bool {
    matches!(found[&session].0, Stored::Member { incomplete: true, .. })
}

#[test]
fn every_version_keeps_its_sessions_whole() {
    for version in [1, 3] {
        let files = files(version);
        let old = OldLog::read(&disk_with(&files), Path::new("old")).unwrap().unwrap();
        assert_eq!((old.version, old.files.len(), old.was_refused), (version, files.len(), false));

        let found = migrate(&files);
        let Stored::Member { metadata, log, incomplete: false, .. } = &found[&BUSY].0 else {
            panic!("{found:?}")
        };
        assert_eq!((&metadata[..], log.start, log.end()), (&b"second"[..], at(1, 4), at(2, 30)));
        assert_eq!(found[&BUSY].1, [entries(1, 5..=18), entries(2, 19..=30)].concat());
        assert_eq!(found[&QUIET].1, entries(1, 1..=3));
        assert!(!is_incomplete(&found, QUIET));
        assert_eq!(found[&RETIRED].0, Stored::Retired { session: RETIRED, tombstone: "gone".into() });
    }
}

#[test]
fn a_few_wrong_bytes_are_put_right_by_the_parity() {
    let (whole, mut damaged) = (files(3), files(3));
    let (path, offset) = find(&whole, "<2:30>");
    damaged.get_mut(&path).unwrap()[offset..][..13].fill(0xff);
    assert_eq!(migrate(&damaged), migrate(&whole));
}

#[test]
fn a_last_frame_is_damaged_if_it_has_a_receipt_and_otherwise_torn() {
    for (version, has_receipts) in [(1, false), (3, true)] {
        let files = files(version);
        let found = migrate(&without_sector(&files, find(&files, "<2:30>")));
        assert_eq!(found[&BUSY].1.last().unwrap().position, at(2, 28));
        assert_eq!(is_incomplete(&found, BUSY), has_receipts);
    }
}

#[test]
fn entries_beyond_a_lost_frame_are_kept_and_the_lost_ones_stay_in_the_log() {
    for version in [1, 3] {
        let files = files(version);
        let found = migrate(&without_sector(&files, find(&files, "<2:23>")));
        let (Stored::Member { log, .. }, readable) = &found[&BUSY] else { panic!("{found:?}") };
        assert_eq!((log.end(), readable.last().unwrap().position), (at(2, 30), at(2, 22)));
        // Only from version 2 on does a frame say whose records the one before held.
        assert_eq!(is_incomplete(&found, QUIET), version == 1);
    }
}

#[test]
fn no_lost_sector_or_file_makes_a_session_pass_for_a_whole_and_different_one() {
    let files = files(3);
    let whole = migrate(&files);
    for (path, bytes) in &files {
        let others = files.clone().into_iter().filter(|(other, _)| other != path).collect();
        let sectors =
            (0..bytes.len()).step_by(512).map(|offset| without_sector(&files, (path.clone(), offset)));
        for (session, (stored, readable)) in sectors.chain([others]).flat_map(|damaged| migrate(&damaged)) {
            if !matches!(stored, Stored::Member { incomplete: true, .. }) {
                assert_eq!(stored, whole[&session].0);
                assert!(whole[&session].1.starts_with(&readable));
            }
        }
    }
}

#[test]
fn a_block_that_the_disk_refuses_is_reported_so_that_the_old_files_are_kept() {
    let files = files(3);
    let disk = disk_with(&files);
    disk.spoil_start(&find(&files, "<1:9>").0);
    assert!(OldLog::read(&disk, Path::new("old")).unwrap().unwrap().was_refused);
}
