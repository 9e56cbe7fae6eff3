//! The log written through io_uring, on a real disk. Where io_uring is forbidden, these have nothing to test.

use std::os::fd::{AsFd, BorrowedFd};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use crossbeam_channel::Receiver;
use statite_protocol::{Index, Stored, Ticket, Write};
use statite_store::{Disk, File, LogEvent, RealDisk, Settings, Store, Submitter};

use crate::{LONG, at, entry, session};

/// A real disk on which writes through io_uring fail while `failing` is set.
#[derive(Default)]
struct Flaky {
    failing: Arc<AtomicBool>,
}

struct FlakyFile {
    real: Box<dyn File>,
    read_only: fs::File,
    failing: Arc<AtomicBool>,
}

impl Flaky {
    fn wrap(&self, path: &Path, real: Box<dyn File>) -> io::Result<Box<dyn File>> {
        Ok(Box::new(FlakyFile { real, read_only: fs::File::open(path)?, failing: self.failing.clone() }))
    }
}

impl Disk for Flaky {
    fn create_directory(&self, directory: &Path) -> io::Result<()> {
        RealDisk.create_directory(directory)
    }
    fn list(&self, directory: &Path) -> io::Result<Vec<PathBuf>> {
        RealDisk.list(directory)
    }
    fn create(&self, path: &Path) -> io::Result<Box<dyn File>> {
        self.wrap(path, RealDisk.create(path)?)
    }
    fn open(&self, path: &Path) -> io::Result<Box<dyn File>> {
        self.wrap(path, RealDisk.open(path)?)
    }
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        RealDisk.rename(from, to)
    }
    fn remove(&self, path: &Path) -> io::Result<()> {
        RealDisk.remove(path)
    }
    fn sync_directory(&self, directory: &Path) -> io::Result<()> {
        RealDisk.sync_directory(directory)
    }
}

impl File for FlakyFile {
    fn sector(&self) -> usize {
        self.real.sector()
    }
    fn size(&self) -> io::Result<u64> {
        self.real.size()
    }
    fn reserve(&self) -> io::Result<()> {
        self.real.reserve()
    }
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        self.real.read_at(offset, buffer)
    }
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.real.write_at(offset, bytes)
    }
    fn allocate(&self, size: u64) -> io::Result<()> {
        self.real.allocate(size)
    }
    fn truncate(&self, size: u64) -> io::Result<()> {
        self.real.truncate(size)
    }
    fn sync(&self) -> io::Result<()> {
        self.real.sync()
    }
    fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        if self.failing.load(Relaxed) { Some(self.read_only.as_fd()) } else { self.real.descriptor() }
    }
}

fn open(disk: Arc<dyn Disk>, directory: &Path) -> (Store, Vec<Stored>, Receiver<LogEvent>) {
    let (sender, events) = crossbeam_channel::unbounded();
    let settings = Settings { segment_bytes: 256 << 10, ..Settings::default() };
    let (store, found) =
        Store::open(disk, directory, directory, settings, move |it| drop(sender.send(it))).unwrap();
    (store, found, events)
}

/// Returns whether it was the submitter that made the batch durable.
fn settle(submitter: &mut Submitter, events: &Receiver<LogEvent>, ticket: Ticket) -> bool {
    let began = Instant::now();
    loop {
        submitter.start(Instant::now());
        if submitter.finish() == Some(ticket) {
            return true;
        }
        if events.try_iter().any(|event| matches!(event, LogEvent::Synced(it) if it == ticket)) {
            return false;
        }
        assert!(began.elapsed() < LONG, "{ticket:?} was never synced");
        thread::sleep(Duration::from_micros(50));
    }
}

#[test]
fn frames_from_the_submitter_and_the_writer_make_one_log_though_some_writes_fail() {
    let (directory, disk) = (tempfile::tempdir().unwrap(), Arc::new(Flaky::default()));
    let (store, _, events) = open(disk.clone(), directory.path());
    let Ok(mut submitter) = store.log.submitter() else { return };
    // Another session's trims and a quiet one's entries keep the cleaner carrying meanwhile.
    let metadata = [1, 2].map(|it| (session(it), Write::Metadata("header".into())));
    store.log.submit(Ticket(1), metadata.into(), Duration::ZERO).unwrap();
    let (mut entries, mut by_submitter) = (Vec::new(), 0);
    for index in 1..=600 {
        let fails = index % 7 == 0;
        disk.failing.store(fails, Relaxed);
        entries.push(entry(at(1, index), 100));
        let bulk = entry(at(1, index), if index % 50 == 0 { 100 << 10 } else { 5 << 10 });
        let writes = vec![
            (session(1), Write::Append(entries[entries.len() - 1..].to_vec())),
            (session(2), Write::Append(vec![bulk])),
            (session(2), Write::Trim(at(1, index))),
        ];
        store.log.submit(Ticket(index + 1), writes, Duration::from_micros(index % 3 * 200)).unwrap();
        let inline = settle(&mut submitter, &events, Ticket(index + 1));
        assert!(!(fails && inline), "a write that failed was reported as durable");
        by_submitter += usize::from(inline);
        assert_eq!(store.log.read(session(1), Index(index), 0).unwrap(), entries[entries.len() - 1..]);
    }
    assert!(by_submitter > 0, "the writer never lent the head");

    drop((submitter, store));
    let (store, ..) = open(Arc::new(RealDisk), directory.path());
    assert_eq!(store.log.read(session(1), Index(1), usize::MAX).unwrap(), entries);
}

#[test]
fn a_last_frame_from_the_submitter_is_missed_at_once() {
    let directory = tempfile::tempdir().unwrap();
    let (store, _, events) = open(Arc::new(RealDisk), directory.path());
    let Ok(mut submitter) = store.log.submitter() else { return };
    let last =
        (1..).map(|ticket| (Ticket(ticket), format!("metadata {ticket}."))).find(|(ticket, metadata)| {
            let writes = vec![(session(1), Write::Metadata(metadata.clone().into()))];
            store.log.submit(*ticket, writes, Duration::ZERO).unwrap();
            settle(&mut submitter, &events, *ticket) || ticket.0 == 100_000
        });
    drop((submitter, store));

    let marker = last.unwrap().1.into_bytes();
    fs::remove_file(directory.path().join("statite.bounds")).ok();
    for path in RealDisk.list(directory.path()).unwrap() {
        let mut bytes = fs::read(&path).unwrap_or_default();
        if let Some(at) = bytes.windows(marker.len()).position(|it| it == marker) {
            bytes[at / 512 * 512..].fill(0);
            fs::write(path, bytes).unwrap();
        }
    }
    let (_, found, _) = open(Arc::new(RealDisk), directory.path());
    assert!(matches!(found[..], [] | [Stored::Member { incomplete: true, .. }]), "{found:?}");
}

/// The open handle stands for a write that has outlived its process.
#[test]
fn recovery_waits_for_a_write_that_is_still_under_way() {
    let directory = tempfile::tempdir().unwrap();
    let segment = RealDisk.create(&directory.path().join("0000000000000000.log")).unwrap();
    segment.descriptor().unwrap();
    let (opened, recovered) = crossbeam_channel::bounded(1);
    thread::scope(|scope| {
        scope.spawn(|| opened.send(open(Arc::new(RealDisk), directory.path()).1));
        assert!(recovered.recv_timeout(Duration::from_millis(200)).is_err());
        drop(segment);
        recovered.recv_timeout(LONG).unwrap();
    });
}
