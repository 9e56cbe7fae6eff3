//! A base in memory, and how it is saved to and loaded from this host's disk.

use std::io;

use bytes::Bytes;
use statite_membrane::Image;
use statite_protocol::{Position, SessionId};
use statite_store::{BaseReader, BaseWriter, Bases, CHUNK, Preamble};

const _: () = assert!(statite_store::PAGE == statite_membrane::PAGE);

/// A session's whole state at one position.
#[derive(Debug)]
pub struct Base {
    pub position: Position,
    /// The protocol's part, encoded.
    pub ledger: Bytes,
    pub image: Image,
}

impl Base {
    /// Writes the base to disk, and waits until it is durable.
    pub fn save(&self, session: SessionId, bases: &Bases) -> io::Result<()> {
        bases.save(&self.preamble(session), self.image.memory())
    }

    /// Writes the bytes that its file would have.
    pub fn write(&self, session: SessionId, output: impl io::Write) -> io::Result<()> {
        let mut writer = BaseWriter::begin(output, &self.preamble(session))?;
        for (number, chunk) in self.image.memory().chunks(CHUNK).enumerate() {
            writer.chunk(number, chunk)?;
        }
        writer.finish().map(drop)
    }

    /// Reads a base from disk and verifies it.
    pub fn load(session: SessionId, position: Position, bases: &Bases) -> io::Result<Self> {
        Self::read(bases.load(session, position)?)
    }

    pub fn read(reader: BaseReader<impl io::Read>) -> io::Result<Self> {
        let mut base = Self::to_overwrite(reader.preamble())?;
        reader.finish(Some(base.image.memory_mut()))?;
        Ok(base)
    }

    /// For [`BaseReader::finish`], which leaves none of the old bytes.
    pub(crate) fn to_overwrite(preamble: &Preamble) -> io::Result<Self> {
        let image = Image::to_overwrite(preamble.header.to_vec(), preamble.memory_len as usize);
        let image = image.map_err(io::Error::other)?;
        Ok(Self { position: preamble.position, ledger: preamble.ledger.clone(), image })
    }

    pub(crate) fn preamble(&self, session: SessionId) -> Preamble {
        Preamble {
            session,
            position: self.position,
            ledger: self.ledger.clone(),
            header: Bytes::copy_from_slice(self.image.header()),
            memory_len: self.image.memory().len() as u64,
        }
    }
}

/// Names the very bytes that a donor sent, so that it can be asked what has changed since.
#[derive(Clone, Copy, Debug)]
pub struct CutId(pub(crate) crate::wire::TransferId);

/// A base that is verified and durable on this host.
#[derive(Debug)]
pub struct Fetched {
    pub position: Position,
    /// The same base in memory, if [`Transfer::keep`](crate::Transfer::keep) came in time. Otherwise use [`Base::load`].
    pub kept: Option<Base>,
    pub cut: CutId,
}
