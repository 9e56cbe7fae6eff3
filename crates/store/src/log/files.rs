//! Sorts the files in the log's directory, and changes none.

use std::path::{Path, PathBuf};

use super::bounds::Bounds;
use super::damage;
use super::segment::{self, HEADER_BYTES, Header, NoHeader, Segment};
use crate::StoreError;
use crate::disk::{Aligned, Disk, has_random_name};
use crate::error::At;

#[derive(Default)]
pub(super) struct Files {
    /// Oldest first, and one for each number.
    pub segments: Vec<Segment>,
    /// Segments that have another's number, and fit the chain less well.
    pub duplicates: Vec<PathBuf>,
    pub blank: Vec<PathBuf>,
    /// Named as segments are, but without a header. They may be damaged, or somebody else's.
    pub unknown: Vec<PathBuf>,
    /// Those of them whose first block the disk refuses.
    pub refused: Vec<PathBuf>,
}

impl Files {
    pub fn list(disk: &dyn Disk, directory: &Path, bounds: Bounds) -> Result<Self, StoreError> {
        let (mut files, mut paths) = (Self::default(), disk.list(directory).at(directory)?);
        paths.retain(|path| has_random_name(path, segment::EXTENSION));
        let (mut backups, mut refused) = (Vec::from_iter(bounds.newest), Vec::new());
        for path in paths {
            let mut bytes = [0; HEADER_BYTES];
            let file = disk.open(&path).at(&path)?;
            if let Err(error) = damage::read_block(&*file, 0, &mut bytes) {
                files.unknown.push(path.clone());
                refused.push((path, error));
                continue;
            }
            backups.extend(Header::backed_up_in(&bytes));
            match Header::decode(&bytes) {
                Ok(header) => files.segments.push(Segment { path, header, end: header.first_frame() }),
                Err(NoHeader::Version(version)) => return Err(StoreError::Version { path, version }),
                Err(NoHeader::Blank) => files.blank.push(path),
                Err(NoHeader::Damaged) => files.unknown.push(path),
            }
        }
        // A reclaimed segment keeps its frames too, and must stay a spare.
        let first = files.segments.iter().map(|it| it.header.number).min().unwrap_or(0);
        let oldest = if bounds.oldest > 0 { bounds.oldest } else { first };
        for header in backups.into_iter().filter(|header| header.number >= oldest) {
            if files.segments.iter().all(|it| it.header.number != header.number) {
                files.find_frames_of(disk, header)?;
            }
        }
        files.refused = refused.iter().map(|(path, _)| path.clone()).collect();
        files.refused.retain(|path| files.unknown.contains(path));
        // The other segments show whether such a file is missing from the log. Without any, the log would pass for empty.
        if let Some((path, error)) = refused.pop().filter(|_| files.segments.is_empty()) {
            return Err(error).at(&path);
        }
        files.order_segments();
        Ok(files)
    }

    /// Looks for a missing segment among the files that have no header.
    fn find_frames_of(&mut self, disk: &dyn Disk, header: Header) -> Result<(), StoreError> {
        let mut bytes = Aligned::default();
        for paths in [&mut self.unknown, &mut self.blank] {
            for (n, path) in paths.iter().enumerate() {
                let file = disk.open(path).at(path)?;
                let size = file.size().at(path)?.min(segment::MAX_BYTES);
                damage::read_what_is_readable(&*file, size, &mut bytes).at(path)?;
                if !header.surviving_frames(0, &bytes).is_empty() {
                    self.segments.push(Segment { path: paths.remove(n), header, end: header.first_frame() });
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    fn order_segments(&mut self) {
        let named: Vec<_> = self.segments.iter().map(|segment| segment.header.previous.0).collect();
        self.segments.sort_by_cached_key(|it| (it.header.number, !named.contains(&it.header.salt)));
        let mut last = None;
        let repeats = |it: &mut Segment| last.replace(it.header.number) == Some(it.header.number);
        self.duplicates = self.segments.extract_if(.., repeats).map(|segment| segment.path).collect();
    }
}
