//! A numbered stream that keeps only the items that its receiver has not yet settled, that is, confirmed.
//!
//! Every output passes through two of these on each host that replays it. The items lie end to end
//! in one buffer, so that costs a short copy and no allocation.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Seq;

/// Charged for each item beside its bytes, so that empty items are bounded too.
pub(crate) const ITEM_OVERHEAD: usize = 32;
/// A buffer is shrunk when it has this much more spare capacity than it needs.
const SLACK: usize = 256 << 10;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Portable", into = "Portable")]
pub struct Backlog {
    settled: Seq,
    buffer: Vec<u8>,
    /// Where in `buffer` the first item starts, and where each ends.
    start: usize,
    ends: VecDeque<usize>,
}

/// The same bytes on every host, however its buffer happens to be laid out.
#[derive(Serialize, Deserialize)]
struct Portable {
    settled: Seq,
    items: Vec<Bytes>,
}

impl Backlog {
    pub fn settled(&self) -> Seq {
        self.settled
    }

    pub fn last(&self) -> Seq {
        self.settled + self.ends.len() as u64
    }

    pub fn get(&self, number: Seq) -> Option<&[u8]> {
        let place = usize::try_from(number.0.checked_sub(self.settled.next().0)?).ok()?;
        let end = *self.ends.get(place)?;
        Some(&self.buffer[place.checked_sub(1).map_or(self.start, |before| self.ends[before])..end])
    }

    fn items(&self) -> impl Iterator<Item = &[u8]> {
        (1..).map_while(|ahead| self.get(self.settled.0.checked_add(ahead).map(Seq)?))
    }

    pub(crate) fn weight(&self) -> usize {
        self.weight_after(self.settled)
    }

    /// The bytes charged for the items after `number`.
    pub(crate) fn weight_after(&self, number: Seq) -> usize {
        let earlier = (number.beyond(self.settled) as usize).min(self.ends.len());
        let start = earlier.checked_sub(1).map_or(self.start, |last| self.ends[last]);
        self.buffer.len() - start + ITEM_OVERHEAD * (self.ends.len() - earlier)
    }

    pub(crate) fn push(&mut self, item: &[u8]) {
        self.buffer.extend_from_slice(item);
        self.ends.push_back(self.buffer.len());
    }

    pub(crate) fn discard(&mut self, through: Seq) {
        while self.settled < through
            && let Some(end) = self.ends.pop_front()
        {
            self.settled = self.settled.next();
            self.start = end;
        }
        // Moving the rest down only when it is the smaller part keeps the cost constant per byte.
        if self.start > self.buffer.len() / 2 {
            self.buffer.drain(..self.start);
            self.buffer.shrink_to(2 * self.buffer.len() + SLACK);
            self.ends.iter_mut().for_each(|end| *end -= self.start);
            self.start = 0;
        }
    }
}

impl PartialEq for Backlog {
    fn eq(&self, other: &Self) -> bool {
        self.settled == other.settled && self.items().eq(other.items())
    }
}

impl From<Portable> for Backlog {
    fn from(Portable { settled, items }: Portable) -> Self {
        let mut backlog = Self { settled, ..Self::default() };
        items.iter().for_each(|item| backlog.push(item));
        backlog
    }
}

impl From<Backlog> for Portable {
    fn from(backlog: Backlog) -> Self {
        let items = backlog.items().map(Bytes::copy_from_slice).collect();
        Self { settled: backlog.settled, items }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(items: &[&str]) -> Backlog {
        let mut backlog = Backlog::default();
        items.iter().for_each(|item| backlog.push(item.as_bytes()));
        backlog
    }

    #[test]
    fn backlogs_are_equal_by_their_numbers_and_items() {
        let after_one = |items| {
            let mut backlog = of(items);
            backlog.discard(Seq(1));
            backlog
        };
        let discarded = after_one(&["a", "rest"]);
        assert_eq!(discarded, after_one(&["laid out otherwise", "rest"]));
        assert_ne!(discarded, after_one(&["a", "other"]));
        assert_ne!(discarded, of(&["rest"]));
    }

    #[test]
    fn the_buffer_is_compacted_once_most_of_it_is_settled_and_then_given_back() {
        const ITEM: usize = 256 << 10;
        let mut backlog = Backlog::default();
        (0..8).for_each(|byte| backlog.push(&[byte; ITEM]));
        backlog.discard(Seq(4));
        assert_eq!(backlog.buffer.len(), 8 * ITEM);
        backlog.discard(Seq(5));
        assert_eq!((backlog.buffer.len(), backlog.buffer.capacity()), (3 * ITEM, 7 * ITEM));
        assert_eq!(backlog.get(Seq(6)), Some(&[5; ITEM][..]));
    }
}
