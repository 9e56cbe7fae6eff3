//! A segment file: its header and [receipt](super::receipt), then frames. A frame is what one sync makes durable.
//!
//! Frames start on sector boundaries, so a torn write cannot damage an earlier frame. Each use of
//! a file draws a new salt for the checksums, so frames from its earlier uses never verify.

use std::io;
use std::ops::Range;
use std::path::PathBuf;

use statite_protocol::SessionId;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::record::{self, Record};
use super::{parity, receipt};
use crate::disk::{ALIGNMENT, Aligned, File, PIECE, random_name};

pub(super) const EXTENSION: &str = "log";
const MAGIC: u64 = u64::from_le_bytes(*b"STATLOG\n");
/// It covers the records' contents too: metadata, tombstones and entries.
pub const VERSION: u64 = 4;
/// The header is there twice, so that damage to one copy costs nothing.
const HEADER_COPY: usize = 256;
pub(super) const HEADER_BYTES: usize = 2 * HEADER_COPY;
/// Where a third copy is, in the next segment's first sector or in the bounds. Without its header's salt, no frame of
/// a segment can be verified.
const BACKUP: usize = 128;
/// Room for the header and both copies of the receipt.
const LEAST_START: u64 = 1024;
/// A frame's checksum, and the length of what follows that.
const LABEL: usize = 12;
/// The label, the records' parity, and the label again, [masked](Header::mask).
const FRAME_PREFIX: usize = LABEL + parity::BYTES + LABEL;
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
    /// The size of the file when the segment was begun. It exposes a file that has been cut short.
    pub allocated: u64,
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
    random_name(EXTENSION)
}

impl Segment {
    /// Whether all of its frames verify in `file`.
    pub fn verifies_in(&self, file: &[u8]) -> bool {
        let first = self.header.first_frame();
        let frames = self.header.frames(first, file.get(first as usize..).unwrap_or_default());
        frames.last().map_or(first, |(span, _)| span.bytes.end) >= self.end
    }
}

impl Header {
    /// Where `earlier` ends, if it is the segment before this one.
    pub fn end_of(&self, earlier: &Self) -> Option<u64> {
        let follows = earlier.number.wrapping_add(1) == self.number && earlier.salt == self.previous.0;
        follows.then_some(self.previous.1)
    }

    pub fn first_frame(&self) -> u64 {
        self.sector.max(LEAST_START)
    }

    /// All that precedes the first frame, with a receipt for no frames.
    pub fn encode(&self) -> Aligned {
        let (copy, mut start) = (self.encode_copy(), Aligned::zeroed(self.first_frame() as usize));
        [0, HEADER_COPY].into_iter().for_each(|at| start[at..][..copy.len()].copy_from_slice(&copy));
        receipt::put(self, self.first_frame(), &mut start);
        start
    }

    pub fn back_up_in(&self, sector: &mut [u8]) {
        let copy = self.encode_copy();
        sector[BACKUP..][..copy.len()].copy_from_slice(&copy);
    }

    pub fn backed_up_in(sector: &[u8; HEADER_BYTES]) -> Option<Self> {
        Self::decode_copy(&sector[BACKUP..]).ok()
    }

    fn encode_copy(&self) -> Vec<u8> {
        let (salt, end) = self.previous;
        let mut copy = Vec::new();
        // The first eight words are laid out alike in every version, so that any build can tell which it has met.
        for words in
            [&[MAGIC, VERSION, self.number, self.salt, self.sector, salt, end][..], &[self.allocated]]
        {
            copy.extend(words.iter().flat_map(|word| word.to_le_bytes()));
            copy.extend(xxh3_64(&copy).to_le_bytes());
        }
        copy
    }

    pub fn is_whole_in(&self, file: &[u8]) -> bool {
        let copy = self.encode_copy();
        [0, HEADER_COPY].into_iter().all(|at| file.get(at..).is_some_and(|rest| rest.starts_with(&copy)))
    }

    pub fn decode(bytes: &[u8; HEADER_BYTES]) -> Result<Self, NoHeader> {
        match (Self::decode_copy(bytes), Self::decode_copy(&bytes[HEADER_COPY..])) {
            (Ok(header), _) | (_, Ok(header)) => Ok(header),
            (Err(NoHeader::Blank), Err(why)) | (Err(why), _) => Err(why),
        }
    }

    fn decode_copy(bytes: &[u8]) -> Result<Self, NoHeader> {
        let words: [u64; 10] = std::array::from_fn(|n| u64::from_le_bytes(bytes.as_chunks().0[n]));
        let [magic, version, number, salt, sector, previous_salt, previous_end, _, allocated, _] = words;
        let is_checksum = |n: usize| words[n] == xxh3_64(&bytes[..8 * n]);
        // A header has hundreds of bits set, so one that has flipped in a spare does not make it a lost segment.
        if words.iter().map(|word| word.count_ones()).sum::<u32>() <= 1 {
            Err(NoHeader::Blank)
        } else if magic != MAGIC || !is_checksum(7) {
            Err(NoHeader::Damaged)
        } else if version != VERSION {
            Err(NoHeader::Version(version))
        } else if !is_checksum(9) || !sector.is_power_of_two() || !(512..=ALIGNMENT as u64).contains(&sector)
        {
            Err(NoHeader::Damaged)
        } else {
            Ok(Self { number, salt, sector, previous: (previous_salt, previous_end), allocated })
        }
    }

    /// Fills in the prefix of a frame that will be written at `offset`, and pads it.
    pub fn seal(&self, frame: &mut Aligned, offset: u64) {
        let (prefix, body) = frame.split_at_mut(FRAME_PREFIX);
        prefix.copy_from_slice(&self.prefix(offset, body));
        frame.resize(frame.len().next_multiple_of(self.sector as usize));
    }

    fn prefix(&self, offset: u64, body: &[u8]) -> Vec<u8> {
        let label = self.label(offset, body);
        [&label[..], &parity::of(body), &self.mask(offset, label)].concat()
    }

    /// Turns either of a frame's labels into the other.
    fn mask(&self, offset: u64, mut label: [u8; LABEL]) -> [u8; LABEL] {
        let mask = xxh3_64_with_seed(&[], self.salt ^ offset).to_le_bytes();
        label.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
        label
    }

    fn label(&self, offset: u64, body: &[u8]) -> [u8; LABEL] {
        let mut label = [0; LABEL];
        label[..8].copy_from_slice(&xxh3_64_with_seed(body, self.salt ^ offset).to_le_bytes());
        label[8..].copy_from_slice(&((FRAME_PREFIX - LABEL + body.len()) as u32).to_le_bytes());
        label
    }

    /// The padded length and the records of the frame that `bytes` begin with, if it verifies at `offset`.
    pub fn verify<'a>(&self, offset: u64, bytes: &'a [u8]) -> Option<(u64, &'a [u8])> {
        let body = body(bytes)?;
        let padded = (FRAME_PREFIX + body.len()).next_multiple_of(self.sector as usize);
        (padded <= bytes.len() && bytes[..LABEL] == self.label(offset, body)).then_some((padded as u64, body))
    }

    /// The frame that `bytes` began with before a few of them went wrong, without its padding.
    pub fn correct(&self, offset: u64, bytes: &[u8]) -> Option<Vec<u8>> {
        let (first, rest) = bytes.split_first_chunk()?;
        let (sums, rest) = rest.split_first_chunk()?;
        [first, &self.mask(offset, *rest.first_chunk()?)].into_iter().find_map(|label: &[u8; LABEL]| {
            let found = labelled(label, bytes)?;
            let is_right = |body: &Vec<u8>| self.label(offset, body) == *label;
            let body = Some(found.to_vec())
                .filter(is_right)
                .or_else(|| parity::correct(found, sums).filter(is_right))?;
            Some([self.prefix(offset, &body), body].concat()).filter(|frame| !bytes.starts_with(frame))
        })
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
            let (len, body) = self.verify(offset, bytes)?;
            let span = Span { segment: self.number, bytes: offset..offset + len };
            (offset, bytes) = (span.bytes.end, &bytes[len as usize..]);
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
    labelled(frame.first_chunk()?, frame)
}

fn labelled<'a>(label: &[u8; LABEL], frame: &'a [u8]) -> Option<&'a [u8]> {
    frame.get(FRAME_PREFIX..LABEL + u32::from_le_bytes(*label.last_chunk()?) as usize)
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
