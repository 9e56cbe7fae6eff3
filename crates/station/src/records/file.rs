//! The file to which records are being appended.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;

use statite_protocol::{Rank, SessionId, StationRecord};

use super::format::{self, Frame, HEADER_BYTES};
use super::{EXTENSION, SPARE};
use crate::directory::Directory;
use crate::error::{StationError, at};

const BLANK_PAGE: [u8; 4096] = [0; 4096];

pub(crate) struct RecordFile {
    pub number: u64,
    pub length: u64,
    path: PathBuf,
    file: File,
}

impl RecordFile {
    /// The file appears with its header or not at all. It is written over the spare, if there is one, whose frames are
    /// not valid under another number.
    ///
    /// Its first `room` bytes are written in advance. A sync within those has no size or block map to write.
    pub fn create(directory: &Directory, last_number: u64, room: u64) -> Result<Self, StationError> {
        let number = format::number_after(last_number);
        let path = directory.path.join(format!("{number:016x}.{EXTENSION}"));
        let mut header = format::header(HEADER_BYTES as u64);
        header.resize(HEADER_BYTES, 0);
        let spare = directory.path.join(SPARE);
        // The spare's old name must be gone for good before its header changes.
        directory.sync()?;
        let file = File::options().write(true).create(true).truncate(false).mode(0o600).open(&spare);
        let file = file.map_err(at(&spare))?;
        let prepare = || {
            // One large write would leave large pages in the cache, which make each small sync slower.
            let mut new_pages = (file.metadata()?.len()..room).step_by(BLANK_PAGE.len());
            new_pages.try_for_each(|offset| file.write_all_at(&BLANK_PAGE, offset))?;
            file.write_all_at(&header, 0)?;
            file.sync_all()
        };
        prepare().map_err(at(&spare))?;
        fs::rename(&spare, &path).map_err(at(&path))?;
        directory.sync()?;
        Ok(Self { number, length: HEADER_BYTES as u64, path, file })
    }

    /// A later file must have every session's record, and be synced. Deleting this one would stall the disk, and a sync
    /// is faster in a file that does not grow.
    pub fn keep_as_spare(self, directory: &Directory) -> Result<(), StationError> {
        fs::rename(&self.path, directory.path.join(SPARE)).map_err(at(&self.path))
    }

    /// Once this returns, the records and marks outlast the process.
    pub fn append<'a>(
        &mut self,
        records: impl IntoIterator<Item = (&'a SessionId, &'a StationRecord)>,
        marks: Vec<(SessionId, Rank)>,
    ) -> Result<(), StationError> {
        let mut bytes = Vec::new();
        let records = records.into_iter().map(|(&session, record)| Frame::Record(session, record));
        let marks = (!marks.is_empty()).then_some(Frame::Marks(marks));
        records
            .chain(marks)
            .for_each(|frame| format::append_frame(&mut bytes, self.number, self.length, &frame));
        self.file.write_all_at(&bytes, self.length).map_err(at(&self.path))?;
        self.length += bytes.len() as u64;
        Ok(())
    }

    /// The header is written afterwards, so it never claims more than is durable, whenever it reaches the disk.
    pub fn sync(&self) -> Result<(), StationError> {
        let write_header = |()| self.file.write_all_at(&format::header(self.length), 0);
        self.file.sync_data().and_then(write_header).map_err(at(&self.path))
    }
}
