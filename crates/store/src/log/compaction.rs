//! How many of the oldest segments are worth reclaiming.

use std::time::{Duration, Instant};

use crate::disk::ALIGNMENT;

/// The live data in a segment.
#[derive(Clone, Copy, Default)]
pub(super) struct Pins {
    pub bytes: u64,
    pub extents: u64,
    /// How much of the segment's file the log could use again. It is less than a segment if the file grew as it was
    /// written, and was left early.
    pub reusable: u64,
}

impl Pins {
    pub fn add(&mut self, other: Self) {
        self.bytes += other.bytes;
        self.extents += other.extents;
    }
}

/// On a full disk, entries are carried in frames of at most this share of a segment, so that few bytes are wasted at its end.
pub(super) const CARRIES_PER_SEGMENT: u64 = 16;

/// A host's sessions leave one after another, so entries that were carried to shrink its log would soon be dropped. This is
/// about as long as a host is in range of a site.
const SHRINK_AFTER: Duration = Duration::from_secs(300);

/// How large the log may become before entries are carried, on a disk with plenty of room.
#[derive(Default)]
pub(super) struct Allowance(Option<(u64, Instant)>);

impl Allowance {
    /// `wanted` counts each session's entries, and as much garbage as its log reaches between trims. Sessions that trim in
    /// turn stay below that, so their entries are never carried. It is at least twice the live data, which bounds the
    /// copying at about one byte for each byte logged.
    pub fn update(&mut self, now: Instant, wanted: u64) -> u64 {
        self.0.take_if(|&mut (bytes, since)| bytes <= wanted || now > since + SHRINK_AFTER);
        self.0.get_or_insert((wanted, now)).0
    }
}

/// How many segments to reclaim when the disk has room: those that are nearly empty, and more while the log takes over
/// `allowed` bytes.
pub(super) fn with_room(sealed: &[Pins], allowed: u64, size: u64) -> usize {
    let excess = sealed.len().saturating_sub((allowed / size + 2) as usize);
    // To carry any entry, the whole segment is read. Facts are in memory.
    let is_nearly_empty = |pins: &&Pins| pins.bytes <= size / if pins.extents == 0 { 16 } else { 256 };
    excess + sealed[excess..].iter().take_while(is_nearly_empty).count()
}

/// How many segments to reclaim on a full disk: the count that frees most space. Copying that freed nothing
/// would use up the room that a trim needs.
pub(super) fn without_room(sealed: &[Pins], size: u64) -> usize {
    let (mut gain, mut best) = (0, (0, 0));
    for (&pins, count) in sealed.iter().zip(1..) {
        // On average, half a frame is left unused at the end of each segment that is filled.
        let waste = pins.bytes.min(size) / (2 * CARRIES_PER_SEGMENT);
        gain += pins.reusable as i64 - (cost(pins, size) + waste) as i64;
        best = best.max((gain, count));
    }
    let empty = sealed.iter().take_while(|pins| pins.bytes == 0).count();
    if best.0 >= size as i64 / 2 { best.1.max(empty) } else { empty }
}

/// Whether the pins can be carried into `available` empty segments. At most half of that space may be used,
/// which leaves room for padding, and for the trims that may make the rest needless.
pub(super) fn is_affordable(pins: Pins, available: usize, size: u64) -> bool {
    cost(pins, size) <= available.max(1) as u64 * size / 2
}

/// A little more than the pins will take once carried, in padded frames. It is capped at one segment, since
/// they came from one.
fn cost(Pins { bytes, extents, .. }: Pins, size: u64) -> u64 {
    let frame = size / CARRIES_PER_SEGMENT;
    size.min(bytes + (extents + bytes.div_ceil(frame)) * frame.min(ALIGNMENT as u64))
}

#[cfg(test)]
mod tests {
    use super::*;

    const SIZE: u64 = 4 << 20;
    const LIVE: Pins = Pins { bytes: SIZE - (64 << 10), extents: 8, reusable: SIZE };
    const EMPTY: Pins = Pins { bytes: 0, extents: 0, reusable: SIZE };

    #[test]
    fn a_full_disk_carries_live_segments_only_to_reach_garbage() {
        assert_eq!(without_room(&[LIVE; 30], SIZE), 0);
        assert_eq!(without_room(&[&[LIVE; 30][..], &[EMPTY; 5], &[LIVE; 3]].concat(), SIZE), 35);
        assert_eq!(without_room(&[&[LIVE; 100][..], &[EMPTY]].concat(), SIZE), 0);
        assert!(
            is_affordable(LIVE, 2, SIZE) && !is_affordable(LIVE, 1, SIZE) && is_affordable(EMPTY, 0, SIZE)
        );
    }

    /// Carrying them would move their entries into the reserve, and give it nothing back.
    #[test]
    fn short_files_are_not_counted_as_whole_segments_gained() {
        let short = Pins { bytes: SIZE / 4, extents: 1, reusable: 0 };
        assert_eq!(without_room(&[short; 30], SIZE), 0);
        assert_eq!(without_room(&[Pins { bytes: 0, extents: 0, ..short }, short], SIZE), 1);
    }
}
