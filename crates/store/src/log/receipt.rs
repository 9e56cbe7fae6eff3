//! How far a segment has been synced, noted beside its header.
//!
//! A damaged last frame can leave the very same bytes as a torn write. So once a frame is durable, a second write and
//! sync says so, and only then is the frame reported. Reopening may drop what lies beyond the receipt, and nothing else.

use std::io;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::damage;
use super::segment::{Header, Segment};
use crate::disk::{Aligned, Disk, File};

/// The receipt of a segment that has a successor. It is beyond any end, so such a segment never passes for the newest.
pub(super) const CONTINUED: u64 = u64::MAX;
/// One copy shares the header's sector, so a header never reaches the disk without a receipt. The other outlasts the
/// loss of that sector.
const COPIES: [usize; 2] = [384, 512];
const BYTES: usize = 16;

fn encode(header: &Header, end: u64) -> Vec<u8> {
    [end, xxh3_64_with_seed(&end.to_le_bytes(), header.salt)].map(u64::to_le_bytes).concat()
}

/// Puts a receipt in the `start` of a segment's file.
pub(super) fn put(header: &Header, end: u64, start: &mut [u8]) {
    let receipt = encode(header, end);
    COPIES.into_iter().for_each(|at| start[at..][..BYTES].copy_from_slice(&receipt));
}

/// The later of the copies that verify. They differ only after a power cut between the two.
pub(super) fn find(header: &Header, file: &[u8]) -> Option<u64> {
    let decode = |at: usize| {
        let receipt = file.get(at..at + BYTES)?;
        Some(u64::from_le_bytes(*receipt.first_chunk()?)).filter(|&end| encode(header, end) == receipt)
    };
    COPIES.into_iter().filter_map(decode).max()
}

/// What has to be written again with each receipt. If the disk refuses to read it, it is made anew.
pub(super) fn read_start(header: &Header, file: &dyn File) -> Aligned {
    let mut start = Aligned::zeroed(file.sector().max(header.first_frame() as usize));
    damage::read_block(file, 0, &mut start).map_or_else(|_| header.encode(), |_| start)
}

/// Makes a receipt durable in a segment that is not the head.
pub(super) fn write(disk: &dyn Disk, Segment { path, header, .. }: &Segment, end: u64) -> io::Result<()> {
    let file = disk.open(path)?;
    let mut start = read_start(header, &*file);
    put(header, end, &mut start);
    file.write_at(0, &start).and_then(|()| file.sync())
}
