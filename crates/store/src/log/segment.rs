//! A segment file: its header, then frames in [stamped](super::stamps) sectors. A frame is what one sync makes durable.
//!
//! Frames start on sector boundaries, so a torn write cannot damage an earlier frame. Each use of
//! a file draws a new salt for the checksums, so frames from its earlier uses never verify.

use std::io;
use std::ops::Range;
use std::path::PathBuf;

use statite_protocol::SessionId;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::record::{self, Record};
use super::{parity, stamps};
use crate::disk::{ALIGNMENT, Aligned, File, PIECE, random_name, with_backoff};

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

/// A frame that has been read and verified.
pub(super) struct Frame {
    pub span: Span,
    pub body: Vec<u8>,
}

impl Frame {
    /// Reopening has refused any log with a frame that does not decode.
    pub fn records(&self) -> Vec<(SessionId, Record<'_>)> {
        record::decode(&self.body).unwrap_or_default()
    }
}

pub(super) fn fresh_name() -> String {
    random_name(EXTENSION)
}

impl Segment {
    /// Whether all of its frames verify in `file`.
    pub fn verifies_in(&self, file: &[u8]) -> bool {
        let first = self.header.first_frame();
        let frames = self.header.frames(first, file.get(first as usize..).unwrap_or_default());
        frames.inspect(|_| statite_sys::give_way()).last().map_or(first, |frame| frame.span.bytes.end)
            >= self.end
    }
}

impl Header {
    /// Where `earlier` ends, if it is the segment before this one.
    pub fn end_of(&self, earlier: &Self) -> Option<u64> {
        let follows = earlier.number.wrapping_add(1) == self.number && earlier.salt == self.previous.0;
        follows.then_some(self.previous.1)
    }

    pub fn first_frame(&self) -> u64 {
        self.sector
    }

    /// All that precedes the first frame.
    pub fn encode(&self) -> Aligned {
        let (copy, mut start) = (self.encode_copy(), Aligned::zeroed(HEADER_BYTES));
        [0, HEADER_COPY].into_iter().for_each(|at| start[at..][..copy.len()].copy_from_slice(&copy));
        start.extend(&stamps::blanks(HEADER_BYTES as u64..self.first_frame()));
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

    /// Replaces `out` with the frame that has these records, to be written at `offset`.
    pub fn seal(&self, body: &[u8], offset: u64, out: &mut Aligned) {
        let label = self.label(offset, body);
        let prefix = [&label[..], &parity::of(body), &self.mask(offset, label)].concat();
        stamps::spread(self, offset, [&prefix, body], out);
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

    /// The frame that `bytes` begin with, if it verifies at `offset`.
    pub fn verify(&self, offset: u64, bytes: &[u8]) -> Option<Frame> {
        let label = bytes.first_chunk()?;
        let body = labelled(label, bytes)?;
        let len = frame_len(body.len(), self.sector);
        let span = Span { segment: self.number, bytes: offset..offset + len };
        let is_whole = len <= bytes.len() as u64 && *label == self.label(offset, &body);
        // A torn write may lack only a sector that had the same bytes before.
        (is_whole && !stamps::is_unwritten(self, offset, bytes)).then_some(Frame { span, body })
    }

    /// The frame that `bytes` began with before a few of them went wrong.
    pub fn correct(&self, offset: u64, bytes: &[u8]) -> Option<Aligned> {
        let (first, rest) =
            bytes.split_first_chunk().filter(|_| !stamps::is_unwritten(self, offset, bytes))?;
        let (sums, rest) = rest.split_first_chunk()?;
        let body = [first, &self.mask(offset, *rest.first_chunk()?)].into_iter().find_map(
            |label: &[u8; LABEL]| {
                let (found, is_right) =
                    (labelled(label, bytes)?, |body: &Vec<u8>| self.label(offset, body) == *label);
                if is_right(&found) { Some(found) } else { parity::correct(&found, sums).filter(is_right) }
            },
        )?;
        let mut frame = Aligned::default();
        self.seal(&body, offset, &mut frame);
        (frame.len() <= bytes.len()).then_some(frame)
    }

    /// Every frame in `bytes` that verifies, even beyond one that does not.
    pub fn surviving_frames(self, offset: u64, bytes: &[u8]) -> Vec<Frame> {
        let (mut frames, mut at) = (Vec::new(), offset);
        while let Some(rest) = bytes.get((at - offset) as usize..) {
            frames.extend(self.frames(at, rest));
            at = frames.last().map_or(at, |frame| frame.span.bytes.end.max(at)) + self.sector;
        }
        frames
    }

    /// The frames in `bytes`, which were read at `offset`, up to the first that does not verify.
    pub fn frames(self, offset: u64, bytes: &[u8]) -> impl Iterator<Item = Frame> {
        let mut at = offset;
        std::iter::from_fn(move || {
            self.verify(at, &bytes[(at - offset) as usize..]).inspect(|it| at = it.span.bytes.end)
        })
    }
}

/// How much of a file a frame takes, if its records have this length.
pub(super) fn frame_len(body: usize, sector: u64) -> u64 {
    stamps::stamped_len(FRAME_PREFIX + body, sector)
}

fn labelled(label: &[u8; LABEL], frame: &[u8]) -> Option<Vec<u8>> {
    stamps::gather(frame, FRAME_PREFIX..LABEL + u32::from_le_bytes(*label.last_chunk()?) as usize)
}

/// Reads `range` into `buffer`, which comes out shorter if the file is.
pub(super) fn read(file: &dyn File, range: Range<u64>, buffer: &mut Aligned) -> io::Result<()> {
    read_at_pace(file, range, buffer, Pace::Full)
}

#[derive(Clone, Copy)]
pub(super) enum Pace {
    Full,
    /// It rests after each piece. Otherwise every step of every sync on the disk would wait behind one.
    Unhurried,
}

pub(super) fn read_at_pace(
    file: &dyn File,
    range: Range<u64>,
    buffer: &mut Aligned,
    pace: Pace,
) -> io::Result<()> {
    buffer.resize(range.end.saturating_sub(range.start) as usize);
    let mut filled = 0;
    for piece in buffer.chunks_mut(PIECE) {
        let mut read = || file.read_at(range.start + filled as u64, piece);
        let read = match pace {
            Pace::Full => read(),
            Pace::Unhurried => with_backoff(read),
        }?;
        filled += read;
        if read < piece.len() {
            break;
        }
    }
    buffer.resize(filled);
    Ok(())
}
