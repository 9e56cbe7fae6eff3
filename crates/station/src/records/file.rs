//! The file to which records are being appended.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use statite_cluster::replace_file;
use statite_protocol::{Rank, SessionId, StationRecord};

use super::EXTENSION;
use super::format::{self, Frame, HEADER_BYTES};
use crate::directory::Directory;
use crate::error::{StationError, at};

/// A clone stands for what had been appended when it was made, which another thread can then sync.
#[derive(Clone)]
pub(crate) struct RecordFile {
    pub number: u64,
    pub length: u64,
    path: Arc<Path>,
    file: Arc<File>,
}

impl RecordFile {
    /// The file appears with its header or not at all.
    pub fn create(directory: &Directory, last_number: u64) -> Result<Self, StationError> {
        let number = format::number_after(last_number);
        let path = directory.path.join(format!("{number:016x}.{EXTENSION}"));
        let mut header = format::header(HEADER_BYTES as u64);
        header.resize(HEADER_BYTES, 0);
        replace_file(&path, &header, 0o600)?;
        let file = File::options().write(true).open(&path).map_err(at(&path))?;
        Ok(Self { number, length: HEADER_BYTES as u64, path: path.into(), file: file.into() })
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
        let began = std::time::Instant::now();
        let synced = self.file.sync_data().and_then(write_header).map_err(at(&self.path));
        statite_sys::probe::since("stsync", began, "");
        synced
    }
}
