//! The 16-byte lines in which one memory differs from an earlier one.

use std::ops::Range;

use crate::PAGE;

pub const LINE: usize = 16;
const LINES_IN_WORD: usize = u64::BITS as usize;

/// One bit for each line. Memory that has been added is compared with zeroes.
#[derive(Default)]
pub struct Lines(Vec<u64>);

impl Lines {
    pub fn between(earlier: &[u8], later: &[u8]) -> Self {
        let mut lines = Self::default();
        let padded = earlier.chunks(PAGE).chain(std::iter::repeat(&[0; PAGE][..]));
        for (page, (old, new)) in padded.zip(later.chunks(PAGE)).enumerate() {
            lines.compare(page * PAGE, old, new);
        }
        lines
    }

    /// Adds the lines in which two versions of the bytes from `start` on differ. That is the start of a page.
    pub(crate) fn compare(&mut self, start: usize, old: &[u8], new: &[u8]) {
        let [old, new] = [old, new].map(|bytes| bytes.as_chunks::<LINE>().0.chunks(LINES_IN_WORD));
        let first = start / LINE / LINES_IN_WORD;
        self.0.resize(self.0.len().max(first + new.len()), 0);
        for (word, (old, new)) in self.0[first..].iter_mut().zip(old.zip(new)) {
            *word |= old.iter().zip(new).rev().fold(0, |bits, (old, new)| bits << 1 | u64::from(old != new));
        }
    }

    /// Adds every line of a range of whole pages.
    pub(crate) fn add_all(&mut self, range: Range<usize>) {
        let words = range.start / LINE / LINES_IN_WORD..range.end / LINE / LINES_IN_WORD;
        if !words.is_empty() {
            self.0.resize(self.0.len().max(words.end), 0);
            self.0[words].fill(u64::MAX);
        }
    }

    /// The addresses of the lines, in order. Neighbours are joined, up to 1 KiB.
    pub fn runs(&self) -> impl Iterator<Item = Range<usize>> {
        self.0.iter().enumerate().flat_map(|(number, &word)| {
            let mut left = word;
            std::iter::from_fn(move || {
                let first = Some(left.trailing_zeros()).filter(|_| left != 0)?;
                let end = first + (left >> first).trailing_ones();
                left &= u64::MAX.unbounded_shl(end);
                let address = |line: u32| (number * LINES_IN_WORD + line as usize) * LINE;
                Some(address(first)..address(end))
            })
        })
    }
}
