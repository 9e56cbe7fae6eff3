//! Sums that locate and undo a few wrong bytes.
//!
//! A checksum cannot tell a flipped bit in the log's last frame from a write that a power cut tore. These can: a
//! frame that they put right had arrived. They only propose a correction, which the checksum must then confirm.

/// Words are dealt out to this many lanes, and one wrong word in each can be corrected. That covers any 13
/// consecutive bytes.
const LANES: usize = 4;
const ROW: usize = 4 * LANES;
pub(super) const BYTES: usize = 16 * LANES;

/// For each lane, the sum of its words, and the sum of those sums so far. The second counts a word once for
/// each row from its own to the last, so an error's share in the two gives its row.
fn sums(bytes: &[u8]) -> [[u64; LANES]; 2] {
    let (rows, rest) = bytes.as_chunks::<ROW>();
    let mut last = [0; ROW];
    last[..rest.len()].copy_from_slice(rest);
    let [mut plain, mut weighted] = [[0_u64; LANES]; 2];
    for row in rows.iter().chain([&last]) {
        for (lane, word) in row.as_chunks().0.iter().enumerate() {
            plain[lane] = plain[lane].wrapping_add(u32::from_le_bytes(*word).into());
            weighted[lane] = weighted[lane].wrapping_add(plain[lane]);
        }
    }
    [plain, weighted]
}

pub(super) fn of(bytes: &[u8]) -> [u8; BYTES] {
    let words = sums(bytes).map(|half| half.map(u64::to_le_bytes));
    words.as_flattened().as_flattened().try_into().expect("there are two sums for each lane")
}

/// What `bytes` would have been, if they differ from what `parity` was taken of in at most one word of each lane.
pub(super) fn correct(bytes: &[u8], parity: &[u8; BYTES]) -> Option<Vec<u8>> {
    let (found, rows) = (sums(bytes), bytes.len() / ROW + 1);
    let error = |half: usize, lane: usize| {
        found[half][lane].wrapping_sub(u64::from_le_bytes(parity.as_chunks().0[half * LANES + lane])) as i64
    };
    let mut corrected = bytes.to_vec();
    corrected.resize(rows * ROW, 0);
    for lane in (0..LANES).filter(|&lane| error(0, lane) != 0) {
        let from_end = usize::try_from(error(1, lane).checked_div(error(0, lane))?).ok()?;
        let word = corrected.as_chunks_mut().0.get_mut(rows.checked_sub(from_end)? * LANES + lane)?;
        *word = u32::from_le_bytes(*word).wrapping_sub(error(0, lane) as u32).to_le_bytes();
    }
    corrected.truncate(bytes.len());
    Some(corrected)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    proptest! {
        #![proptest_config(ProptestConfig { failure_persistence: None, ..Default::default() })]

        #[test]
        fn any_thirteen_consecutive_bytes_are_put_right(
            bytes in prop::collection::vec(any::<u8>(), 1..2000),
            at: prop::sample::Index,
            noise: [u8; 13],
        ) {
            let mut damaged = bytes.clone();
            damaged[at.index(bytes.len())..].iter_mut().zip(noise).for_each(|(byte, noise)| *byte = noise);
            prop_assert_eq!(super::correct(&damaged, &super::of(&bytes)), Some(bytes));
        }
    }
}
