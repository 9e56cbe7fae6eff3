//! Logs that are kept because the disk refused to read some of their frames at a start.
//!
//! A refusal may pass, and these may be the last frames of their kind. So the files get second names in a directory of
//! their own, and the log goes on in copies of what could be read. A later start that can read all of a session in a
//! kept log takes it back, if the present one still lacks it.
//!
//! A block that the disk refuses may be read later. A start that meets one and finds a gap gives the segments and the
//! bounds second names in `refused-N` in the log's directory, and goes on in copies with zeros for such blocks. If it is
//! cut short, the next start makes the remaining copies.
//! A later start takes from a kept log each session that it can read whole there, and that the present log lacks, or has
//! damaged or shorter, or has only from an unconfirmed recovery that missed it, but never one that may have acknowledged
//! more. It takes back tombstones likewise.
//! It deletes the kept log once that can all be read and holds nothing more, so not while it has entries that a recovery
//! left out without an operator's consent, or that only a base which has yet to come would replace.
//! A running host reclaims no segment with refused entries that a session still needs, nor any after it.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use statite_protocol::{Entry, Position, SessionId, Stored, Ticket, Write};

use super::catalog::SessionState;
use super::extents::Extent;
use super::extract::extract;
use super::recovery::unless_done;
use super::{Log, LogEvent, Recovered, bounds, damage, segment};
use crate::disk::{Aligned, Disk, Draft, FilePool, wanted_room};
use crate::error::At;
use crate::{Settings, StoreError};

/// How many logs can be kept at a time.
const MOST: usize = 16;

/// Every directory that can hold a kept log, and whether it does.
fn places(disk: &dyn Disk, directory: &Path) -> Result<Vec<(PathBuf, bool)>, StoreError> {
    let look = |place: PathBuf| match disk.list(&place) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok((place, false)),
        files => files.at(&place).map(|files| (place, !files.is_empty())),
    };
    (0..MOST).map(|number| look(directory.join(format!("refused-{number}")))).collect()
}

pub(crate) fn list(disk: &dyn Disk, directory: &Path) -> Result<Vec<PathBuf>, StoreError> {
    Ok(places(disk, directory)?.into_iter().filter_map(|(place, is_used)| is_used.then_some(place)).collect())
}

/// Keeps `log` as it was found.
pub(crate) fn keep(disk: &dyn Disk, directory: &Path, log: &Recovered) -> Result<(), StoreError> {
    let segments = || log.catalog.segments.iter().map(|segment| &segment.path);
    let free = places(disk, directory)?.into_iter().find(|(_, is_used)| !is_used);
    let free = free.filter(|_| has_room_for(disk, directory, log));
    let (place, _) = free.ok_or_else(|| StoreError::NoRoomToKeep { path: directory.to_owned() })?;
    let (bounds, unread) = (directory.join(bounds::NAME), log.headerless_refused());
    disk.create_directory(&place).at(&place)?;
    for path in [&bounds].into_iter().chain(segments()).chain(unread) {
        match disk.link(path, &place.join(path.file_name().expect("it is a file"))) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            linked => linked.at(path)?,
        }
    }
    disk.sync_directory(&place).at(&place)?;
    // The segments show whether a file without a header is missing.
    unread.iter().try_for_each(|path| unless_done(disk.remove(path)).at(path))?;
    go_on_in_copies(disk, directory, segments())
}

/// Finishes a [`keep`] that was cut short. The log would otherwise write into the files that it still shares with the
/// kept one, and reclaim them.
fn stop_sharing(disk: &dyn Disk, directory: &Path, log: &Recovered) -> Result<(), StoreError> {
    let is_shared = |path: &&PathBuf| disk.open(path).and_then(|file| file.reserve()).is_err();
    let files = log.catalog.segments.iter().map(|segment| &segment.path).chain(log.blank_files());
    let shared: Vec<_> = files.filter(is_shared).collect();
    if shared.is_empty() { Ok(()) } else { go_on_in_copies(disk, directory, shared.into_iter()) }
}

/// The bounds go first, so they are shared only while the other files are.
fn go_on_in_copies<'a>(
    disk: &dyn Disk,
    directory: &Path,
    mut files: impl Iterator<Item = &'a PathBuf>,
) -> Result<(), StoreError> {
    let bounds = directory.join(bounds::NAME);
    // Bounds that cannot be read are made anew.
    replace_by_copy(disk, &bounds).or_else(|_| unless_done(disk.remove(&bounds))).at(&bounds)?;
    files.try_for_each(|path| replace_by_copy(disk, path).at(path))?;
    disk.sync_directory(directory).at(directory)
}

fn has_room_for(disk: &dyn Disk, directory: &Path, log: &Recovered) -> bool {
    let bytes: u64 = log.catalog.segments.iter().map(|it| it.header.allocated.max(it.end)).sum();
    disk.room(directory).is_none_or(|room| room >= bytes + wanted_room(disk, directory, false))
}

/// The copy has zeros for the blocks that the disk refuses.
fn replace_by_copy(disk: &dyn Disk, path: &Path) -> io::Result<()> {
    let (original, mut bytes) = (disk.open(path)?, Aligned::default());
    damage::read_what_is_readable(&*original, original.size()?.min(segment::MAX_BYTES), &mut bytes)?;
    let draft = path.with_file_name(Draft::fresh_name());
    let copy = disk.create(&draft)?;
    bytes.resize(bytes.len().next_multiple_of(copy.sector()));
    copy.write_at(0, &bytes).and_then(|()| copy.sync()).and_then(|()| disk.rename(&draft, path))
}

/// Takes what it can from the log that is kept in `place`, and deletes that once it holds nothing more than the present
/// one. Returns the present one, as it is afterwards.
pub(crate) fn take_back(
    disk: &Arc<dyn Disk>,
    (directory, mut present): (&Path, Recovered),
    place: &Path,
    bases: &[(SessionId, Position)],
    settings: Settings,
    file_pool: &FilePool,
) -> Result<Recovered, StoreError> {
    crate::with_retries(|| stop_sharing(&**disk, directory, &present))?;
    let convert = present.convert;
    let Ok(kept) = Recovered::read(&**disk, place, convert) else { return Ok(present) };
    let mut wanted = kept.stored();
    wanted.retain(|it| !holds_all_of(&present, it) && may_replace(&present, &kept, it));
    if !wanted.is_empty() && has_room_for(&**disk, directory, &kept) {
        let with_present = |it: Stored| {
            let replaced = present.stored_of(it.session());
            (it, replaced)
        };
        let wanted: Vec<_> = wanted.into_iter().map(with_present).collect();
        let (report, events) = crossbeam_channel::unbounded();
        let report = Box::new(move |event| drop(report.send(event)));
        let log = Log::open(disk.clone(), directory, present, settings, file_pool.clone(), report)?;
        let mut ticket = Ticket(0);
        let mut write = |session, writes: Vec<Write>| {
            ticket.0 += 1;
            let writes = writes.into_iter().map(|write| (session, write)).collect();
            log.submit(ticket, writes, Duration::ZERO).map_err(io::Error::other)?;
            let outcome = events.iter().find_map(|event| match event {
                LogEvent::Synced(synced) if synced == ticket => Some(Ok(())),
                LogEvent::Stalled(error) => Some(Err(error)),
                _ => None,
            });
            outcome.expect("the log is open")
        };
        for records in wanted {
            let session = records.0.session();
            copy_session(&**disk, &kept, records, |writes| write(session, writes)).at(directory)?;
        }
        drop(log);
        present = crate::with_retries(|| Recovered::read(&**disk, directory, convert))?;
    }
    let is_all_known = !kept.was_refused() && kept.unexplained().is_empty();
    let is_needless = |it: &Stored| holds_all_of(&present, it) && !awaits_base(&present, bases, it);
    if is_all_known && kept.stored().iter().all(is_needless) {
        disk.list(place).and_then(|files| files.iter().try_for_each(|file| disk.remove(file))).at(place)?;
    }
    Ok(present)
}

fn state_in(log: &Recovered, session: SessionId) -> Option<&SessionState> {
    log.catalog.sessions.get(&session)
}

fn is_damaged_in(log: &Recovered, session: SessionId) -> bool {
    state_in(log, session).is_some_and(SessionState::is_damaged)
}

fn holds_all_of(present: &Recovered, kept: &Stored) -> bool {
    let needs_entries = matches!(kept, Stored::Member { .. });
    present.stored_of(kept.session()).is_some_and(|it| it.holds_all_of(kept))
        && !(needs_entries && is_damaged_in(present, kept.session()))
}

/// A log that has begun anew stands for the entries before its start only once its base has come.
fn awaits_base(present: &Recovered, bases: &[(SessionId, Position)], kept: &Stored) -> bool {
    let (Stored::Member { session, log: kept, .. }, Some(Stored::Member { log, .. })) =
        (kept, present.stored_of(kept.session()))
    else {
        return false;
    };
    log.start > kept.start && !bases.iter().any(|(of, base)| of == session && *base >= log.start)
}

/// Only a whole log may, and only if nothing that was acknowledged since is undone.
fn may_replace(present: &Recovered, kept: &Recovered, found: &Stored) -> bool {
    let session = found.session();
    let may_replace_orphans = |orphans: &SessionState| {
        let end = orphans.extents.iter().last().map_or(orphans.start(), Extent::last);
        match found {
            Stored::Member { log, .. } => log.end() >= orphans.outline().end(),
            Stored::Retired { .. } => end == Position::GENESIS || found.has_released(end),
        }
    };
    !is_damaged_in(kept, session)
        && match present.stored_of(session) {
            Some(present) => found.may_replace(&present),
            None => state_in(present, session).is_none_or(may_replace_orphans),
        }
}

/// If this is cut short, the present log is the shorter and says so, and a later start does it again.
fn copy_session(
    disk: &dyn Disk,
    kept: &Recovered,
    (found, replaced): (Stored, Option<Stored>),
    mut write: impl FnMut(Vec<Write>) -> io::Result<()>,
) -> io::Result<()> {
    let (session, merged) = (found.session(), found.metadata_in_place_of(replaced.as_ref()));
    tracing::info!(%session, "taking back what the disk had refused to read");
    let ([meanwhile, afterwards], start) = match found {
        Stored::Retired { tombstone, .. } => return write(vec![Write::Retire(tombstone)]),
        Stored::Member { metadata, log, .. } => (merged.unwrap_or([metadata.clone(), metadata]), log.start),
    };
    // The entries before the start are those of former logs, which a save may need.
    let (former, later): (Vec<_>, Vec<_>) =
        kept.catalog.sessions[&session].extents.iter().partition(|it| it.last().index <= start.index);
    let restart = Write::Restart(if former.is_empty() { start } else { Position::GENESIS });
    write(vec![Write::Metadata(meanwhile), restart])?;
    for extent in &former {
        write(vec![Write::Append(read_extent(disk, kept, session, extent)?)])?;
    }
    if !former.is_empty() {
        write(vec![Write::Skip(start)])?;
    }
    for extent in later {
        let mut entries = read_extent(disk, kept, session, extent)?;
        entries.retain(|entry| entry.position.index > start.index);
        write(vec![Write::Append(entries)])?;
    }
    write(vec![Write::Metadata(afterwards)])
}

fn read_extent(
    disk: &dyn Disk,
    log: &Recovered,
    session: SessionId,
    extent: &Extent,
) -> io::Result<Vec<Entry>> {
    let segment = log.catalog.segment(extent.span.segment).expect("an extent is in a segment");
    let mut bytes = Aligned::default();
    segment::read(&*disk.open(&segment.path)?, extent.span.bytes.clone(), &mut bytes)?;
    let entries: Option<_> = extract(segment.header, session, extent, &bytes).into_iter().collect();
    entries.ok_or_else(|| io::Error::other(format!("{} reads differently each time", segment.path.display())))
}
