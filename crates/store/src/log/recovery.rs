//! Reopening: follows the chain of segments from the oldest, and stops at the first frame that is
//! missing or does not verify. Whatever lies beyond is removed, since it would leave a hole.

use std::path::{Path, PathBuf};

use super::catalog::Catalog;
use super::segment::{self, HEADER_BYTES, Header, NoHeader, Segment};
use crate::disk::{Aligned, Disk};
use crate::{At, StoreError};

pub(super) fn recover(disk: &dyn Disk, directory: &Path) -> Result<Catalog, StoreError> {
    disk.create_directory(directory).at(directory)?;
    let (mut found, mut unwanted) = survey(disk, directory)?;
    found.sort_by_key(|segment| segment.header.number);

    let mut catalog = Catalog::default();
    let mut buffer = Aligned::default();
    for segment in found {
        let Header { number, previous, .. } = segment.header;
        let follows = |last: &Segment| {
            let expected = Header::after(Some(last), 0);
            (expected.number, expected.previous) == (number, previous)
        };
        if catalog.segments.back().is_none_or(follows) {
            let path = segment.path.clone();
            replay(disk, segment, &mut catalog, &mut buffer).at(&path)?;
        } else {
            tracing::warn!(path = %segment.path.display(), "dropping a log segment beyond damage");
            unwanted.push(segment.path);
        }
    }

    for path in &unwanted {
        disk.remove(path).at(path)?;
    }
    disk.sync_directory(directory).at(directory)?;
    if let Some(Segment { path, .. }) = catalog.segments.back() {
        // A killed process leaves frames that can be read but were never synced.
        disk.open(path).and_then(|file| file.sync()).at(path)?;
    }
    Ok(catalog)
}

/// Sorts the directory's log files into segments and the rest.
fn survey(disk: &dyn Disk, directory: &Path) -> Result<(Vec<Segment>, Vec<PathBuf>), StoreError> {
    let (mut segments, mut others) = (Vec::new(), Vec::new());
    for path in disk.list(directory).at(directory)? {
        if path.extension().is_none_or(|e| e != segment::EXTENSION) {
            continue;
        }
        let mut bytes = [0; HEADER_BYTES];
        disk.open(&path).and_then(|file| file.read_at(0, &mut bytes)).at(&path)?;
        match Header::decode(&bytes) {
            Ok(header) => segments.push(Segment { path, header, end: header.sector }),
            Err(NoHeader::Version(version)) => return Err(StoreError::Version { path, version }),
            Err(NoHeader::Blank) => others.push(path),
            Err(NoHeader::Damaged) => {
                tracing::warn!(path = %path.display(), "dropping a log segment with a damaged header");
                others.push(path);
            }
        }
    }
    Ok((segments, others))
}

fn replay(
    disk: &dyn Disk,
    segment: Segment,
    catalog: &mut Catalog,
    buffer: &mut Aligned,
) -> std::io::Result<()> {
    let (file, header) = (disk.open(&segment.path)?, segment.header);
    let size = file.size()?.min(segment::MAX_BYTES);
    segment::read(&*file, header.sector..size, buffer)?;
    catalog.segments.push_back(segment);
    for (span, records) in header.frames(header.sector, buffer) {
        catalog.apply(&span, records);
    }
    Ok(())
}
