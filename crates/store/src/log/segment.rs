//! A segment file: one sector of header, then frames. A frame is what one sync makes durable.
//!
//! Frames start on sector boundaries, so a torn write cannot damage an earlier frame. Each use of
//! a file draws a new salt for the checksums, so frames from its earlier uses never verify.

use std::io;
use std::ops::Range;
use std::path::PathBuf;

use statite_protocol::SessionId;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::record::{self, Record};
use crate::disk::{ALIGNMENT, Aligned, File, PIECE};

pub(super) const EXTENSION: &str = "log";
const MAGIC: u64 = u64::from_le_bytes(*b"STATLOG\n");
const VERSION: u64 = 1;
pub(super) const HEADER_BYTES: usize = 64;
/// A frame's checksum and the length of its body.
const FRAME_PREFIX: usize = 12;
/// No segment is longer: the largest allowed size, overrun by the largest batch.
pub(super) const MAX_BYTES: u64 = 256 << 20;

/// Segments are numbered consecutively, in the order in which they were begun.
pub(super) type SegmentNumber = u64;

#[derive(Clone, Debug)]
pub(super) struct Segment {
    pub path: PathBuf,
    pub header: Header,
    /// Where its last durable frame ends.
    pub end: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Header {
    pub number: SegmentNumber,
    pub salt: u64,
    pub sector: u64,
    /// The salt and the end of the segment before. They expose a missing frame or file.
    pub previous: (u64, u64),
}

#[derive(Debug, PartialEq)]
pub(super) enum NoHeader {
    /// A spare, or a segment whose first write never arrived.
    Blank,
    Damaged,
    Version(u64),
}

/// Where a frame is.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Span {
    pub segment: SegmentNumber,
    pub bytes: Range<u64>,
}

pub(super) fn fresh_name() -> String {
    format!("{:016x}.{EXTENSION}", rand::random::<u64>())
}

impl Header {
    pub fn after(previous: Option<&Segment>, sector: usize) -> Self {
        Self {
            number: previous.map_or(1, |s| s.header.number.wrapping_add(1)),
            salt: rand::random(),
            sector: sector as u64,
            previous: previous.map_or((0, 0), |s| (s.header.salt, s.end)),
        }
    }

    pub fn encode(&self) -> Aligned {
        let (salt, end) = self.previous;
        let mut sector = Aligned::default();
        for word in [MAGIC, VERSION, self.number, self.salt, self.sector, salt, end] {
            sector.extend(&word.to_le_bytes());
        }
        sector.extend(&xxh3_64(&sector).to_le_bytes());
        sector.resize(self.sector as usize);
        sector
    }

    pub fn decode(bytes: &[u8; HEADER_BYTES]) -> Result<Self, NoHeader> {
        let words: [u64; 8] = std::array::from_fn(|n| u64::from_le_bytes(bytes.as_chunks().0[n]));
        let [magic, version, number, salt, sector, previous_salt, previous_end, checksum] = words;
        if words == [0; 8] {
            Err(NoHeader::Blank)
        } else if magic != MAGIC || checksum != xxh3_64(&bytes[..HEADER_BYTES - 8]) {
            Err(NoHeader::Damaged)
        } else if version != VERSION {
            Err(NoHeader::Version(version))
        } else if !sector.is_power_of_two() || !(512..=ALIGNMENT as u64).contains(&sector) {
            Err(NoHeader::Damaged)
        } else {
            Ok(Self { number, salt, sector, previous: (previous_salt, previous_end) })
        }
    }

    /// Fills in the prefix of a frame that will be written at `offset`, and pads it.
    pub fn seal(&self, frame: &mut Aligned, offset: u64) {
        let len = (frame.len() - FRAME_PREFIX) as u32;
        frame[8..FRAME_PREFIX].copy_from_slice(&len.to_le_bytes());
        let checksum = xxh3_64_with_seed(&frame[8..], self.salt ^ offset);
        frame[..8].copy_from_slice(&checksum.to_le_bytes());
        frame.resize(frame.len().next_multiple_of(self.sector as usize));
    }

    /// Every frame in `bytes` that verifies, even beyond one that does not.
    pub fn surviving_frames(self, offset: u64, bytes: &[u8]) -> Vec<(Span, Vec<(SessionId, Record<'_>)>)> {
        let (mut frames, mut at) = (Vec::new(), offset);
        while let Some(rest) = bytes.get((at - offset) as usize..) {
            frames.extend(self.frames(at, rest));
            at = frames.last().map_or(at, |(span, _)| span.bytes.end.max(at)) + self.sector;
        }
        frames
    }

    /// The frames in `bytes`, which were read at `offset`, up to the first that does not verify.
    pub fn frames(
        self,
        mut offset: u64,
        mut bytes: &[u8],
    ) -> impl Iterator<Item = (Span, Vec<(SessionId, Record<'_>)>)> {
        std::iter::from_fn(move || {
            let body = body(bytes)?;
            let len = FRAME_PREFIX + body.len();
            let checksum = xxh3_64_with_seed(&bytes[8..len], self.salt ^ offset);
            if bytes[..8] != checksum.to_le_bytes() {
                return None;
            }
            let padded = len.next_multiple_of(self.sector as usize);
            let span = Span { segment: self.number, bytes: offset..offset + padded as u64 };
            (offset, bytes) = (span.bytes.end, bytes.get(padded..)?);
            Some((span, record::decode(body)?))
        })
    }
}

/// Empties `frame`, leaving room for the prefix. Records are then added to it.
pub(super) fn begin_frame(frame: &mut Aligned) {
    frame.resize(FRAME_PREFIX);
}

pub(super) fn is_empty(frame: &Aligned) -> bool {
    frame.len() == FRAME_PREFIX
}

/// The records of a sealed frame, unverified.
pub(super) fn body(frame: &[u8]) -> Option<&[u8]> {
    let len = u32::from_le_bytes(*frame.get(8..)?.first_chunk()?);
    frame[FRAME_PREFIX..].get(..len as usize)
}

/// Reads `range` into `buffer`, which comes out shorter if the file is.
pub(super) fn read(file: &dyn File, range: Range<u64>, buffer: &mut Aligned) -> io::Result<()> {
    buffer.resize(range.end.saturating_sub(range.start) as usize);
    let mut filled = 0;
    for piece in buffer.chunks_mut(PIECE) {
        let read = file.read_at(range.start + filled as u64, piece)?;
        filled += read;
        if read < piece.len() {
            break;
        }
    }
    buffer.resize(filled);
    Ok(())
}
