//! Reopening: applies every frame that can be read, oldest first, and tells damage from a torn write.
//!
//! Each frame is synced before the next is begun, so only the log's very last write can be torn. A frame that does
//! not verify is damaged if anything shows that the log went on: a later frame, the next segment's header or the
//! [`bounds`](super::bounds). So is a last one, unless its [`stamps`] show that it was never synced. A few wrong bytes are [put right](super::parity). Any other loss
//! is a [gap](super::gaps).

use std::path::{Path, PathBuf};
use std::{io, iter, thread};

use crossbeam_channel::bounded;
use statite_protocol::{SessionId, Stored};

use super::bounds::Bounds;
use super::catalog::Catalog;
use super::files::Files;
use super::record::{self, Record};
use super::segment::{self, Frame, Segment, SegmentNumber};
use super::{damage, reserve, stamps};
use crate::StoreError;
use crate::disk::{ALIGNMENT, Aligned, Disk, File};
use crate::error::At;

/// One read at a time leaves most of a disk's speed unused, and a host serves nobody until recovery is done.
const READERS: usize = 4;

/// What a log's directory holds. Reading it changes nothing.
pub(crate) struct Recovered {
    pub(super) convert: fn(Stored) -> Stored,
    pub(super) catalog: Catalog,
    pub(super) bounds: Bounds,
    /// Whether anything was corrupt or missing, beyond what an ordinary crash leaves.
    pub(super) damaged: bool,
    /// Whether records may be gone, and not only corrected.
    pub has_lost_records: bool,
    /// Nothing shows whether it has ever been used.
    pub is_blank: bool,
    /// Whether frames may be missing after the last that was read.
    lacks_end: bool,
    has_refused_block: bool,
    files: Files,
    corrections: Vec<Correction>,
}

/// Whole blocks of a segment, as they should be.
struct Correction {
    path: PathBuf,
    offset: u64,
    blocks: Aligned,
}

/// A segment's file.
#[derive(Default)]
struct Contents {
    bytes: Aligned,
    /// Where the last block ends that the disk refused to read.
    refused_until: u64,
}

impl Recovered {
    pub fn read(
        disk: &dyn Disk,
        directory: &Path,
        convert: fn(Stored) -> Stored,
    ) -> Result<Self, StoreError> {
        let found = Bounds::read(disk, directory).at(directory)?;
        let bounds = found.unwrap_or_default();
        let mut files = Files::list(disk, directory, bounds)?;
        let segments = std::mem::take(&mut files.segments);
        let is_blank =
            found.is_none() && segments.is_empty() && !Bounds::is_unused(disk, directory).at(directory)?;
        let mut log = Self {
            convert,
            catalog: Catalog::default(),
            bounds,
            damaged: false,
            has_lost_records: is_blank,
            is_blank,
            lacks_end: false,
            has_refused_block: false,
            files,
            corrections: Vec::new(),
        };

        if segments.first().is_some_and(|first| (1..first.header.number).contains(&log.bounds.oldest)) {
            log.lose(directory, "its oldest segment is missing");
        }
        let (mut later, mut is_cut, mut gap) = (segments.iter().skip(1), false, None);
        read_ahead(disk, &segments, |segment, contents| {
            let next = later.next().map(|next| next.header);
            let stated_end = next.and_then(|next| next.end_of(&segment.header));
            let end = log.replay(segment, &mut contents.bytes, stated_end, gap.take())?;
            log.has_refused_block |= contents.refused_until > 0;
            is_cut = (contents.bytes.len() as u64) < segment.header.allocated
                || contents.refused_until > end
                || !stamps::is_unwritten(
                    &segment.header,
                    end,
                    contents.bytes.get(end as usize..).unwrap_or_default(),
                );
            match stated_end {
                Some(stated) => gap = (stated != end).then_some((segment.header.number, end)),
                None if next.is_some() => log.lose(&segment.path, "the next segment is missing"),
                None => {}
            }
            Ok(())
        })?;

        let end = log.catalog.segments.back().map_or((0, 0), |last| (last.header.number, last.end));
        log.lacks_end = is_cut || end < log.bounds.end;
        if log.lacks_end {
            log.lose(directory, "its end is missing");
            // A number that is left out keeps the gap in sight, should the host stop again at once.
            log.catalog.least_number = end.0.max(log.bounds.end.0).saturating_add(2);
        }
        log.catalog.settle();
        Ok(log)
    }

    /// The sessions that it holds, with no bases filled in.
    pub fn stored(&self) -> Vec<Stored> {
        self.catalog.sessions.keys().filter_map(|&session| self.stored_of(session)).collect()
    }

    pub(super) fn stored_of(&self, session: SessionId) -> Option<Stored> {
        self.catalog.sessions.get(&session)?.stored(session).map(self.convert)
    }

    /// Whether the disk refused a read, and frames are missing that a later read may find.
    pub fn was_refused(&self) -> bool {
        self.has_lost_records && (self.has_refused_block || !self.files.refused.is_empty())
    }

    pub(super) fn headerless_refused(&self) -> &[PathBuf] {
        &self.files.refused
    }

    pub(super) fn blank_files(&self) -> &[PathBuf] {
        &self.files.blank
    }

    /// Describes what it holds that belongs to no known session.
    pub fn unexplained(&self) -> Vec<String> {
        let orphans =
            self.catalog.sessions.iter().filter(|(session, state)| state.stored(**session).is_none());
        let orphans = orphans.filter(|(_, state)| state.extents.iter().next().is_some());
        let files =
            self.files.unknown.iter().chain(&self.files.duplicates).map(|it| it.display().to_string());
        files.chain(orphans.map(|(session, _)| format!("entries of session {session}"))).collect()
    }

    /// Applies a segment's frames, and returns where the last one ends. `gap` is where the segment before broke off.
    fn replay(
        &mut self,
        segment: &Segment,
        bytes: &mut [u8],
        stated_end: Option<u64>,
        mut gap: Option<(SegmentNumber, u64)>,
    ) -> Result<u64, StoreError> {
        let Segment { header, path, .. } = segment;
        self.catalog.segments.push_back(segment.clone());
        self.damaged |= !header.is_whole_in(bytes);
        let limit = stated_end.map_or(bytes.len(), |end| bytes.len().min(end as usize));
        let (mut at, mut end) = (header.first_frame(), header.first_frame());
        while (at as usize) < limit {
            let mut frame = header.verify(at, &bytes[at as usize..]);
            if frame.is_none() && at == end && self.correct(segment, bytes, at) {
                frame = header.verify(at, &bytes[at as usize..]);
            }
            let Some(Frame { span, body }) = frame else {
                at += header.sector;
                continue;
            };
            let records = record::decode(&body).ok_or_else(|| StoreError::Record { path: path.clone() })?;
            if let Some(from) = gap.take().or((at != end).then_some((header.number, end))) {
                self.pass_gap(path, from, records.last().map(|(_, record)| record));
            }
            self.catalog.apply(&span, records);
            (at, end) = (span.bytes.end, span.bytes.end);
        }
        gap.into_iter().for_each(|from| self.pass_gap(path, from, None));
        Ok(end)
    }

    /// Passes lost frames that begin at `from`. The frame after them may say whose they were, in its `last` record.
    fn pass_gap(&mut self, path: &Path, from: (SegmentNumber, u64), last: Option<&Record>) {
        match last {
            Some(Record::Previous { segment, offset, sessions })
                if *segment == from.0 && *offset <= from.1 =>
            {
                tracing::error!(path = %path.display(), ?from, "frames of the log cannot be read; all else is kept");
                (self.damaged, self.has_lost_records) = (true, true);
                self.catalog.pass_gap_of(sessions, from.1);
            }
            _ => self.lose(path, "frames in or just before it cannot be read"),
        }
    }

    /// Puts the frame at `at` right, and returns whether it could.
    fn correct(&mut self, Segment { header, path, .. }: &Segment, bytes: &mut [u8], at: u64) -> bool {
        let Some(frame) = header.correct(at, &bytes[at as usize..]) else { return false };
        let place = at as usize..at as usize + frame.len();
        let wrong_bits: u32 =
            iter::zip(&bytes[place.clone()], &*frame).map(|(a, b)| (a ^ b).count_ones()).sum();
        tracing::warn!(path = %path.display(), at, wrong_bits, "corrected a damaged frame of the log");
        bytes[place.clone()].copy_from_slice(&frame);

        let (offset, mut blocks) = (place.start / ALIGNMENT * ALIGNMENT, Aligned::default());
        blocks.extend(&bytes[offset..bytes.len().min(place.end.next_multiple_of(ALIGNMENT))]);
        self.corrections.push(Correction { path: path.clone(), offset: offset as u64, blocks });
        self.damaged = true;
        true
    }

    fn lose(&mut self, path: &Path, what: &str) {
        tracing::error!(path = %path.display(), "the log is damaged: {what}; all that can be read is kept");
        (self.damaged, self.has_lost_records) = (true, true);
        self.catalog.pass_gap();
    }

    /// Makes what was read durable, and returns the files for the reserve. It may be repeated after a failure.
    pub fn prepare(
        &self,
        disk: &dyn Disk,
        directory: &Path,
        segment_bytes: u64,
    ) -> Result<Vec<PathBuf>, StoreError> {
        for Correction { path, offset, blocks } in &self.corrections {
            let file = disk.open(path).at(path)?;
            let whole_sectors = &blocks[..blocks.len() / file.sector() * file.sector()];
            file.write_at(*offset, whole_sectors).and_then(|()| file.sync()).at(path)?;
        }
        // Once the log has moved on, a duplicate would pass for its oldest segment.
        for path in &self.files.duplicates {
            unless_done(disk.rename(path, &path.with_extension("duplicate"))).at(path)?;
        }
        // A log that is never written must not pass for one that has been wiped. A full disk need not stop the host.
        if self.is_blank {
            Bounds::mark_unused(disk, directory).ok();
        }
        let mut reserve = Vec::new();
        for path in &self.files.blank {
            // It is synced because a killed process may have left its blank header in a cache.
            let is_usable = |file: Box<dyn File>| {
                file.size().is_ok_and(|size| size == segment_bytes) && file.sync().is_ok()
            };
            if reserve.len() < reserve::SEGMENTS && disk.open(path).is_ok_and(is_usable) {
                reserve.push(path.clone());
            } else {
                unless_done(disk.remove(path)).at(path)?;
            }
        }
        disk.sync_directory(directory).at(directory)?;
        if let Some(Segment { path, .. }) = self.catalog.segments.back() {
            // A killed process leaves frames that can be read but were never synced.
            disk.open(path).and_then(|file| file.sync()).at(path)?;
        }
        self.mark_as_continued(disk)?;
        Ok(reserve)
    }

    /// The last segment's frames are about to be reported, and a crash may have come before the one before was marked.
    fn mark_as_continued(&self, disk: &dyn Disk) -> Result<(), StoreError> {
        let Some(before) = self.catalog.segments.iter().nth_back(1).filter(|_| !self.lacks_end) else {
            return Ok(());
        };
        // A damaged segment may never take a write, and is about to be cleared out.
        let marked = stamps::mark_as_continued(disk, before);
        marked.or_else(|error| if self.damaged { Ok(()) } else { Err(error) }).at(&before.path)
    }
}

pub(super) fn unless_done(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

/// Shows `visit` each segment's file, in order, while other threads read the next few.
fn read_ahead(
    disk: &dyn Disk,
    segments: &[Segment],
    mut visit: impl FnMut(&Segment, &mut Contents) -> Result<(), StoreError>,
) -> Result<(), StoreError> {
    thread::scope(|scope| {
        // Each reader has one buffer, which goes back and forth.
        let reader = |(first, segment): (usize, &Segment)| {
            let ((give_back, given_back), (deliver, delivered)) = (bounded(1), bounded(1));
            let buffers = iter::once(Contents::default()).chain(given_back);
            let mut reads = segments[first..].iter().step_by(READERS).zip(buffers);
            let work = move || {
                reads.try_for_each(|(segment, mut buffer)| {
                    deliver.send(read_file(disk, segment, &mut buffer).map(|()| buffer))
                })
            };
            thread::Builder::new().name("log-opener".into()).spawn_scoped(scope, work).at(&segment.path)?;
            Ok((give_back, delivered))
        };
        let readers = segments.iter().take(READERS).enumerate().map(reader);
        let readers = readers.collect::<Result<Vec<_>, StoreError>>()?;
        for (segment, (give_back, delivered)) in segments.iter().zip(readers.iter().cycle()) {
            let read = delivered.recv().expect("a reader delivers each of its segments");
            let mut buffer = read.at(&segment.path)?;
            visit(segment, &mut buffer)?;
            give_back.send(buffer).ok();
        }
        Ok(())
    })
}

fn read_file(disk: &dyn Disk, segment: &Segment, contents: &mut Contents) -> io::Result<()> {
    let file = disk.open(&segment.path)?;
    let size = file.size()?.min(segment::MAX_BYTES);
    contents.refused_until = damage::read_what_is_readable(&*file, size, &mut contents.bytes)?;
    Ok(())
}
