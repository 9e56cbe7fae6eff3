//! One file of an old log: its header, its receipt and its frames.
//!
//! Version 1 has one copy of the header, and neither receipts nor parity.

use std::borrow::Cow;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use statite_store::{Disk, File};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const MAGIC: u64 = u64::from_le_bytes(*b"STATLOG\n");
const MAX_BYTES: u64 = 256 << 20;
const BLOCK: usize = 4096;
const RECEIPTS: [usize; 2] = [384, 512];
/// A frame's checksum, and the length of what follows.
const LABEL: usize = 12;
const PARITY: usize = 64;
/// The label, the parity, and the label again.
const PREFIX: usize = LABEL + PARITY + LABEL;

pub struct Segment {
    pub path: PathBuf,
    pub header: Header,
    /// Where its last frame ends, once it has been read.
    pub end: u64,
}

#[derive(Clone, Copy)]
pub struct Header {
    pub version: u64,
    pub number: u64,
    pub salt: u64,
    sector: u64,
    /// The salt and the end of the segment before.
    pub previous: (u64, u64),
    /// The size of the file when the segment was begun.
    allocated: u64,
}

/// A file, with zeros for the blocks that the disk refuses.
pub struct Contents {
    pub bytes: Vec<u8>,
    /// Where the last such block ends.
    pub refused_until: u64,
}

impl Segment {
    /// Whether it shows that the log went on beyond its last frame. Otherwise what follows that is a torn write.
    pub fn lacks_end(&self, contents: &Contents) -> bool {
        let receipt = |at: usize| {
            let [end, checksum] = words(contents.bytes.get(at..)?)?;
            (checksum == xxh3_64_with_seed(&end.to_le_bytes(), self.header.salt)).then_some(end)
        };
        let synced = RECEIPTS.into_iter().filter_map(receipt).max();
        (contents.bytes.len() as u64) < self.header.allocated
            || contents.refused_until > self.end
            || (self.header.version > 1 && synced.is_none_or(|synced| synced > self.end))
    }
}

impl Header {
    /// `None` unless `bytes` begin with a whole header of an earlier version.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let all: [u64; 10] = words(bytes)?;
        let [magic, version, number, salt, sector, previous_salt, previous_end, _, allocated, _] = all;
        let is_checksum = |n: usize| all[n] == xxh3_64(&bytes[..8 * n]);
        let allocated = match version {
            1 => 0,
            2 | 3 if is_checksum(9) => allocated,
            _ => return None,
        };
        (magic == MAGIC
            && is_checksum(7)
            && sector.is_power_of_two()
            && (512..=BLOCK as u64).contains(&sector))
        .then_some(Self { version, number, salt, sector, previous: (previous_salt, previous_end), allocated })
    }

    /// Where `earlier` ends, if it is the segment before this one.
    pub fn end_of(&self, earlier: &Self) -> Option<u64> {
        (earlier.number.wrapping_add(1) == self.number && earlier.salt == self.previous.0)
            .then_some(self.previous.1)
    }

    pub fn first_frame(&self) -> u64 {
        if self.version == 1 { self.sector } else { self.sector.max(1024) }
    }

    /// The place and the records of every frame that begins before `limit`, and verifies or can be put right.
    pub fn frames(self, file: &[u8], limit: u64) -> impl Iterator<Item = (Range<u64>, Cow<'_, [u8]>)> {
        let mut end = self.first_frame();
        std::iter::from_fn(move || {
            let frame_at = |at: u64| {
                let (len, body) = self.frame(at, &file[at as usize..], at == end)?;
                let until = at + (len as u64).next_multiple_of(self.sector);
                (until <= file.len() as u64).then_some((at..until, body))
            };
            let found =
                (end..limit.min(file.len() as u64)).step_by(self.sector as usize).find_map(frame_at)?;
            end = found.0.end;
            Some(found)
        })
    }

    /// The unpadded length and the records of the frame that `bytes` begin with.
    fn frame(self, offset: u64, bytes: &[u8], may_correct: bool) -> Option<(usize, Cow<'_, [u8]>)> {
        let checksum_of = |bytes: &[u8]| xxh3_64_with_seed(bytes, self.salt ^ offset);
        let label = |at: usize| {
            let [checksum, len] = words(bytes.get(at..)?)?;
            Some((checksum, LABEL + len as u32 as usize))
        };
        if self.version == 1 {
            let (checksum, len) = label(0)?;
            return (checksum_of(bytes.get(8..len)?) == checksum).then(|| (len, bytes[LABEL..len].into()));
        }
        let labels = [(0, 0), (LABEL + PARITY, checksum_of(&[]))];
        labels.into_iter().take(1 + usize::from(may_correct)).find_map(|(at, mask)| {
            let (checksum, len) = label(at)?;
            let (found, is_right) =
                (bytes.get(PREFIX..len)?, |body: &[u8]| checksum_of(body) == checksum ^ mask);
            if is_right(found) {
                return Some((len, found.into()));
            }
            let corrected = correct(found, words(&bytes[LABEL..]).filter(|_| may_correct)?)?;
            is_right(&corrected).then(|| (len, corrected.into()))
        })
    }
}

/// What `bytes` were, if at most one `u32` in each of their four columns is wrong. `parity` has each column's sum, and
/// then the sum of its running totals, so an error's share in the two gives its row.
fn correct(bytes: &[u8], parity: [u64; 8]) -> Option<Vec<u8>> {
    let (rows, mut corrected) = (bytes.len() / 16 + 1, bytes.to_vec());
    corrected.resize(rows * 16, 0);
    let cells = corrected.as_chunks_mut().0;
    for column in 0..4 {
        let (mut plain, mut weighted) = (0_u64, 0_u64);
        for cell in cells.iter().skip(column).step_by(4) {
            plain = plain.wrapping_add(u32::from_le_bytes(*cell).into());
            weighted = weighted.wrapping_add(plain);
        }
        let error = plain.wrapping_sub(parity[column]) as i64;
        if error != 0 {
            let from_end = (weighted.wrapping_sub(parity[4 + column]) as i64).checked_div(error)?;
            let cell = cells.get_mut(rows.checked_sub(from_end.try_into().ok()?)? * 4 + column)?;
            *cell = u32::from_le_bytes(*cell).wrapping_sub(error as u32).to_le_bytes();
        }
    }
    corrected.truncate(bytes.len());
    Some(corrected)
}

impl Contents {
    /// Fails if the disk refuses every block, since the fault is then probably not in the medium.
    pub fn read(disk: &dyn Disk, path: &Path) -> io::Result<Self> {
        let file = disk.open(path)?;
        let mut contents = Self { bytes: vec![0; file.size()?.min(MAX_BYTES) as usize], refused_until: 0 };
        let Err(error) = file.read_at(0, &mut contents.bytes) else { return Ok(contents) };
        let mut is_any_read = false;
        for (block, offset) in contents.bytes.chunks_mut(BLOCK).zip((0..).step_by(BLOCK)) {
            if read_block(&*file, offset, block).is_ok() {
                is_any_read = true;
            } else {
                block.fill(0);
                contents.refused_until = offset + block.len() as u64;
            }
        }
        if is_any_read { Ok(contents) } else { Err(error) }
    }
}

/// A block counts as bad only once the disk has refused it three times.
pub fn read_block(file: &dyn File, offset: u64, block: &mut [u8]) -> io::Result<usize> {
    let mut read = || file.read_at(offset, block);
    read().or_else(|_| read()).or_else(|_| read())
}

/// The little-endian words that `bytes` begin with.
pub fn words<const N: usize>(bytes: &[u8]) -> Option<[u64; N]> {
    Some(bytes.as_chunks().0.first_chunk()?.map(u64::from_le_bytes))
}
