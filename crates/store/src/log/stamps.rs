//! Every 512 bytes of a segment end in a stamp, which tells a torn write from damage with no second sync.
//!
//! A frame only ever overwrites sectors that are durable and stamped: by an earlier use of the file, or as blanks. A power
//! cut leaves each sector as it was or as it was to be. So a frame with an earlier stamp in it was never synced, and was
//! never reported. Damage cannot bring such a stamp back, so a frame that has none and does not verify is damaged.

use std::io;
use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::damage;
use super::segment::{Header, Segment};
use crate::disk::{Aligned, Disk, File, PIECE};

/// No disk has smaller sectors.
pub(super) const SECTOR: usize = 512;
/// What a sector holds before its stamp.
const PAYLOAD: usize = SECTOR - 8;

/// A stamp is a tag and a checksum. This is the tag of a blank, which no segment has.
const BLANK: u32 = 0;
/// Set in the tag of a frame's last sector.
const LAST: u32 = 1;

fn tag_of(header: &Header) -> u32 {
    (header.salt as u32 | 2) & !LAST
}

/// Two bits of the checksum are always set and two clear, so that zeros and ones are no stamps, even with a bit flipped.
fn stamp(tag: u32, offset: u64) -> u64 {
    let checksum = xxh3_64_with_seed(&tag.to_le_bytes(), offset) & !0b1111 | 0b0011;
    checksum << 32 | u64::from(tag)
}

/// The tag of each sector in `bytes`, which were read at `offset`. One flipped bit in a stamp is put right.
fn tags(offset: u64, bytes: &[u8]) -> impl Iterator<Item = Option<u32>> {
    bytes.as_chunks::<SECTOR>().0.iter().zip((offset..).step_by(SECTOR)).map(|(sector, offset)| {
        let found = u64::from_le_bytes(*sector.last_chunk()?);
        let mut candidates = [found].into_iter().chain((0..64).map(|bit| found ^ 1 << bit));
        candidates.find(|&it| it == stamp(it as u32, offset)).map(|it| it as u32)
    })
}

pub(super) fn are_all_present(offset: u64, bytes: &[u8]) -> bool {
    tags(offset, bytes).all(|tag| tag.is_some())
}

/// Whether `bytes`, which were read at `offset`, prove that no frame has ever been synced there.
pub(super) fn is_unwritten(header: &Header, offset: u64, bytes: &[u8]) -> bool {
    let own = tag_of(header);
    tags(offset, bytes).find(|&tag| tag != Some(own)).flatten().is_some_and(|tag| tag != own | LAST)
}

/// How much of a file this many bytes take, with their stamps and padding.
pub(super) fn stamped_len(len: usize, sector: u64) -> u64 {
    ((len.div_ceil(PAYLOAD) * SECTOR) as u64).next_multiple_of(sector)
}

/// Replaces `out` with the sectors of a frame at `offset`, which has the bytes of `parts`.
pub(super) fn spread(header: &Header, offset: u64, parts: [&[u8]; 2], out: &mut Aligned) {
    let [prefix, mut body] = parts;
    let end = offset + stamped_len(prefix.len() + body.len(), header.sector);
    out.resize(0);
    out.extend(prefix);
    for at in (offset..end).step_by(SECTOR) {
        let stamp_at = (at - offset) as usize + PAYLOAD;
        let (piece, rest) = body.split_at(body.len().min(stamp_at - out.len()));
        out.extend(piece);
        out.resize(stamp_at);
        let last = if at + SECTOR as u64 == end { LAST } else { 0 };
        out.extend(&stamp(tag_of(header) | last, at).to_le_bytes());
        body = rest;
    }
}

/// The bytes in `range` of a frame, counted without its stamps.
pub(super) fn gather(sectors: &[u8], range: Range<usize>) -> Option<Vec<u8>> {
    let sectors = sectors.get(..range.end.div_ceil(PAYLOAD) * SECTOR)?;
    let mut bytes = Vec::with_capacity(range.end.checked_sub(range.start)?);
    for (sector, start) in sectors.chunks(SECTOR).zip((0..).step_by(PAYLOAD)) {
        let within = |at: usize| at.saturating_sub(start).min(PAYLOAD);
        bytes.extend_from_slice(&sector[within(range.start)..within(range.end)]);
    }
    Some(bytes)
}

fn sectors_with(tag: u32, range: Range<u64>) -> Aligned {
    let mut bytes = Aligned::zeroed((range.end - range.start) as usize);
    for (sector, offset) in bytes.chunks_mut(SECTOR).zip(range.step_by(SECTOR)) {
        sector[PAYLOAD..].copy_from_slice(&stamp(tag, offset).to_le_bytes());
    }
    bytes
}

pub(super) fn blanks(range: Range<u64>) -> Aligned {
    sectors_with(BLANK, range)
}

/// The caller syncs them.
pub(super) fn write_blanks(file: &dyn File, range: Range<u64>) -> io::Result<()> {
    range
        .clone()
        .step_by(PIECE)
        .try_for_each(|at| file.write_at(at, &blanks(at..range.end.min(at + PIECE as u64))))
}

/// What follows the last frame of a segment that has a successor. It looks like a damaged frame, so a log whose newest
/// segment is lost cannot pass for one that ended here.
pub(super) fn continuation(header: &Header, range: Range<u64>) -> Aligned {
    sectors_with(tag_of(header) | LAST, range)
}

pub(super) fn mark_as_continued(disk: &dyn Disk, Segment { path, header, end }: &Segment) -> io::Result<()> {
    let file = disk.open(path)?;
    // The file may have been moved to a disk with larger sectors.
    let start = end - end % file.sector() as u64;
    let mut sector = Aligned::zeroed((end - start) as usize);
    if !sector.is_empty() {
        damage::read_block(&*file, start, &mut sector)?;
    }
    sector.extend(&continuation(header, *end..start + file.sector() as u64));
    file.write_at(start, &sector).and_then(|()| file.sync())
}
