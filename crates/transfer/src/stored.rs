//! Sends a base from the donor's disk as it is, which takes neither memory nor a gap between turns.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use statite_protocol::{Index, Position, SessionId};
use statite_store::{Bases, Preamble};

use crate::pipe::PieceWriter;

#[derive(Clone)]
pub(crate) struct StoredBases {
    bases: Bases,
    /// Those that could not be read to their end. Damage shows only once most of a base has left.
    failed: Arc<Mutex<BTreeSet<(SessionId, Position)>>>,
}

impl StoredBases {
    pub fn new(bases: Bases) -> Self {
        Self { bases, failed: Arc::default() }
    }

    /// The newest base from index `from` on that has not failed. Once all have, this is `None` one time and then
    /// offers them again, since an error may pass and a cut may be impossible.
    pub fn newest(&self, session: SessionId, from: Index) -> Option<Preamble> {
        let mut listed = self.bases.list().ok()?;
        self.failed.lock().retain(|base| listed.contains(base));
        listed.retain(|base| base.0 == session && base.1.index >= from && !self.failed.lock().contains(base));
        let reader = listed.iter().rev().find_map(|&(_, position)| self.bases.load(session, position).ok());
        if reader.is_none() {
            self.failed.lock().retain(|&(of, _)| of != session);
        }
        Some(reader?.preamble().clone())
    }

    pub fn send(&self, base: &Preamble, output: &mut PieceWriter) -> io::Result<()> {
        let Preamble { session, position, memory_len, .. } = *base;
        let file_len = self.bases.size(session, position)?;
        output.announce_cut(memory_len as usize);
        let mut output = Counted { output, memory_len, file_len, left: file_len, is_cancelled: false };
        let sent = self.bases.copy_to(session, position, &mut output);
        if sent.is_err() && !output.is_cancelled {
            self.failed.lock().insert((session, position));
        }
        sent
    }
}

/// Reports progress in bytes of state, as for a base that is being encoded.
struct Counted<'a> {
    output: &'a mut PieceWriter,
    memory_len: u64,
    file_len: u64,
    left: u64,
    is_cancelled: bool,
}

impl Write for Counted<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let written = self.output.write(bytes).inspect_err(|_| self.is_cancelled = true)?;
        self.left = self.left.saturating_sub(written as u64);
        let share = self.left as f64 / self.file_len as f64;
        self.output.progress.remaining.store((self.memory_len as f64 * share) as u64, Relaxed);
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }
}
