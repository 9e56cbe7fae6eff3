//! Reopening: follows the chain of segments from the oldest, and stops at the first frame that is
//! missing or does not verify. Whatever lies beyond is removed, since it would leave a hole.

use std::path::{Path, PathBuf};
use std::{io, iter, thread};

use crossbeam_channel::bounded;

use super::catalog::Catalog;
use super::reserve;
use super::segment::{self, HEADER_BYTES, Header, NoHeader, Segment};
use crate::StoreError;
use crate::disk::{Aligned, Disk, File};
use crate::error::At;

/// One read at a time leaves most of a disk's speed unused, and a host serves nobody until recovery is done.
const READERS: usize = 4;

pub(super) struct Recovered {
    pub catalog: Catalog,
    pub reserve: Vec<PathBuf>,
    /// Whether anything was dropped because of corruption, as opposed to an ordinary crash.
    pub damaged: bool,
}

#[derive(Default)]
struct Files {
    segments: Vec<Segment>,
    blank: Vec<PathBuf>,
    damaged: Vec<PathBuf>,
}

pub(super) fn recover(
    disk: &dyn Disk,
    directory: &Path,
    segment_bytes: u64,
) -> Result<Recovered, StoreError> {
    let Files { segments: mut found, blank, damaged: mut unwanted } = classify_files(disk, directory)?;
    found.sort_by_key(|segment| segment.header.number);

    let mut catalog = Catalog::default();
    read_ahead(disk, &found, |segment, contents| {
        let Header { number, previous, sector, .. } = segment.header;
        let follows = |last: &Segment| {
            let expected = Header::after(Some(last), 0);
            (expected.number, expected.previous) == (number, previous)
        };
        if catalog.segments.back().is_none_or(follows) {
            let frames = segment.header.frames(sector, contents.at(&segment.path)?);
            catalog.segments.push_back(segment.clone());
            frames.for_each(|(span, records)| catalog.apply(&span, records));
        } else {
            tracing::warn!(path = %segment.path.display(), "dropping a log segment beyond damage");
            unwanted.push(segment.path.clone());
        }
        Ok(())
    })?;

    let (damaged, mut reserve) = (!unwanted.is_empty(), Vec::new());
    for path in blank {
        // It is synced because a killed process may have left its blank header in a cache.
        let is_usable =
            |file: Box<dyn File>| file.size().is_ok_and(|size| size == segment_bytes) && file.sync().is_ok();
        let is_kept = reserve.len() < reserve::SEGMENTS && disk.open(&path).is_ok_and(is_usable);
        if is_kept { &mut reserve } else { &mut unwanted }.push(path);
    }
    for path in &unwanted {
        disk.remove(path).at(path)?;
    }
    disk.sync_directory(directory).at(directory)?;
    if let Some(Segment { path, .. }) = catalog.segments.back() {
        // A killed process leaves frames that can be read but were never synced.
        disk.open(path).and_then(|file| file.sync()).at(path)?;
    }
    Ok(Recovered { catalog, reserve, damaged })
}

fn classify_files(disk: &dyn Disk, directory: &Path) -> Result<Files, StoreError> {
    let mut files = Files::default();
    for path in disk.list(directory).at(directory)? {
        if path.extension().is_none_or(|e| e != segment::EXTENSION) {
            continue;
        }
        let mut bytes = [0; HEADER_BYTES];
        let file = disk.open(&path).at(&path)?;
        file.wait_for_writes().and_then(|()| file.read_at(0, &mut bytes)).at(&path)?;
        match Header::decode(&bytes) {
            Ok(header) => files.segments.push(Segment { path, header, end: header.sector }),
            Err(NoHeader::Version(version)) => return Err(StoreError::Version { path, version }),
            Err(NoHeader::Blank) => files.blank.push(path),
            Err(NoHeader::Damaged) => {
                tracing::warn!(path = %path.display(), "dropping a log segment with a damaged header");
                files.damaged.push(path);
            }
        }
    }
    Ok(files)
}

/// Shows `visit` each segment's frames, in order, while other threads read the next few.
fn read_ahead(
    disk: &dyn Disk,
    segments: &[Segment],
    mut visit: impl FnMut(&Segment, io::Result<&[u8]>) -> Result<(), StoreError>,
) -> Result<(), StoreError> {
    thread::scope(|scope| {
        // Each reader has one buffer, which goes back and forth.
        let reader = |(first, segment): (usize, &Segment)| {
            let ((give_back, given_back), (deliver, delivered)) = (bounded(1), bounded(1));
            let buffers = iter::once(Aligned::default()).chain(given_back);
            let mut reads = segments[first..].iter().step_by(READERS).zip(buffers);
            let work = move || {
                reads.try_for_each(|(segment, mut buffer)| {
                    deliver.send(read_frames(disk, segment, &mut buffer).map(|()| buffer))
                })
            };
            thread::Builder::new().name("log-opener".into()).spawn_scoped(scope, work).at(&segment.path)?;
            Ok((give_back, delivered))
        };
        let readers = segments.iter().take(READERS).enumerate().map(reader);
        let readers = readers.collect::<Result<Vec<_>, StoreError>>()?;
        for (segment, (give_back, delivered)) in segments.iter().zip(readers.iter().cycle()) {
            let mut buffer = Aligned::default();
            let read = delivered.recv().expect("a reader delivers each of its segments");
            visit(segment, read.map(|filled| buffer = filled).map(|()| &buffer[..]))?;
            give_back.send(buffer).ok();
        }
        Ok(())
    })
}

fn read_frames(disk: &dyn Disk, segment: &Segment, buffer: &mut Aligned) -> io::Result<()> {
    let file = disk.open(&segment.path)?;
    segment::read(&*file, segment.header.sector..file.size()?.min(segment::MAX_BYTES), buffer)
}
