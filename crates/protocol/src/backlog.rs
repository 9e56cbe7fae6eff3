//! A numbered stream that keeps only the items that its receiver has not yet settled, that is, confirmed or
//! answered.
//!
//! Every output passes through two of these on each host that replays it. The items lie end to end
//! in a buffer, so that costs a short copy and no allocation. A full buffer becomes a block, which is never moved or
//! copied again, so a long stream takes little more memory than its items.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Digest, Seq};

/// Charged for each item beside its bytes, so that empty items are bounded too.
pub(crate) const ITEM_OVERHEAD: usize = 32;
const BLOCK_BYTES: usize = 64 << 10;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Portable", into = "Portable")]
pub struct Backlog {
    settled: Seq,
    /// Chained over the items that were settled, and not those that were only discarded or inherited.
    digest: Digest,
    /// Items up to this one came from another session's stream, so the receiver does not count them here.
    inherited: Seq,
    /// Each has whole items, and comes with its offset in the stream.
    blocks: VecDeque<(usize, Bytes)>,
    /// The items after those, and their offset.
    buffer: Vec<u8>,
    buffer_at: usize,
    /// Where in the stream the first item starts, and where each ends.
    start: usize,
    ends: VecDeque<usize>,
}

/// The same bytes on every host, however its buffer happens to be laid out.
#[derive(Serialize, Deserialize)]
struct Portable {
    settled: Seq,
    digest: Digest,
    inherited: Seq,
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
        let start = self.start_of(place);
        let (at, bytes) =
            self.block_with(start).map_or((self.buffer_at, &self.buffer[..]), |(at, it)| (*at, it));
        Some(&bytes[start - at..end - at])
    }

    fn start_of(&self, place: usize) -> usize {
        place.checked_sub(1).map_or(self.start, |before| self.ends[before])
    }

    fn block_with(&self, offset: usize) -> Option<&(usize, Bytes)> {
        (offset < self.buffer_at)
            .then(|| &self.blocks[self.blocks.partition_point(|(at, _)| *at <= offset) - 1])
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
        self.buffer_at + self.buffer.len() - self.start_of(earlier)
            + ITEM_OVERHEAD * (self.ends.len() - earlier)
    }

    /// Whether this stream could have shown a receiver `count` items that hash to `digest`.
    ///
    /// A count below what the receiver has itself settled since is out of date, and is accepted.
    pub(crate) fn accounts_for(&self, count: Seq, digest: Option<Digest>) -> bool {
        let is_ours = |theirs| theirs == self.digest_through(count);
        count < self.settled || (count <= self.last() && digest.is_none_or(is_ours))
    }

    fn digest_through(&self, number: Seq) -> Digest {
        let items = self.items().take(number.beyond(self.settled) as usize);
        items.skip(self.inherited.beyond(self.settled) as usize).fold(self.digest, Digest::chain)
    }

    pub(crate) fn is_inherited(&self, number: Seq) -> bool {
        number <= self.inherited
    }

    /// An empty stream whose next items will be this one's after `settled`, and whose digest starts after those.
    pub(crate) fn emptied_for_restore(&self, settled: Seq) -> Self {
        Self { settled, inherited: self.last(), ..Self::default() }
    }

    pub(crate) fn push(&mut self, item: &[u8]) {
        if self.buffer.len() + item.len() > BLOCK_BYTES && !self.buffer.is_empty() {
            self.blocks.push_back((self.buffer_at, Bytes::copy_from_slice(&self.buffer)));
            self.buffer_at += self.buffer.len();
            self.buffer.clear();
        }
        self.buffer.extend_from_slice(item);
        self.ends.push_back(self.buffer_at + self.buffer.len());
    }

    pub(crate) fn settle(&mut self, through: Seq) {
        self.digest = self.digest_through(through);
        self.discard(through);
    }

    pub(crate) fn discard(&mut self, through: Seq) {
        while self.settled < through
            && let Some(end) = self.ends.pop_front()
        {
            self.settled = self.settled.next();
            self.start = end;
        }
        while self.blocks.pop_front_if(|(at, block)| *at + block.len() <= self.start).is_some() {}
        // Moving the rest down only when it is the smaller part keeps the cost constant per byte.
        if self.start > self.buffer_at + self.buffer.len() / 2 {
            self.buffer.drain(..self.start - self.buffer_at);
            self.ends.iter_mut().for_each(|end| *end -= self.start);
            (self.start, self.buffer_at) = (0, 0);
        }
    }
}

impl PartialEq for Backlog {
    fn eq(&self, other: &Self) -> bool {
        (self.settled, self.digest, self.inherited) == (other.settled, other.digest, other.inherited)
            && self.items().eq(other.items())
    }
}

impl From<Portable> for Backlog {
    fn from(Portable { settled, digest, inherited, items }: Portable) -> Self {
        let mut backlog = Self { settled, digest, inherited, ..Self::default() };
        items.iter().for_each(|item| backlog.push(item));
        backlog
    }
}

impl From<Backlog> for Portable {
    fn from(backlog: Backlog) -> Self {
        let shared = |(place, item)| match backlog.block_with(backlog.start_of(place)) {
            Some((_, block)) => block.slice_ref(item),
            None => Bytes::copy_from_slice(item),
        };
        let items = backlog.items().enumerate().map(shared).collect();
        Self { settled: backlog.settled, digest: backlog.digest, inherited: backlog.inherited, items }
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
    fn backlogs_are_equal_by_their_numbers_digests_and_items() {
        let after_one = |items, change: fn(&mut Backlog, Seq)| {
            let mut backlog = of(items);
            change(&mut backlog, Seq(1));
            backlog
        };
        let discarded = after_one(&["a", "rest"], Backlog::discard);
        assert_eq!(discarded, after_one(&["laid out otherwise", "rest"], Backlog::discard));
        assert_ne!(discarded, after_one(&["a", "other"], Backlog::discard));
        assert_ne!(discarded, after_one(&["a", "rest"], Backlog::settle));
        assert_ne!(discarded, of(&["rest"]));
    }

    #[test]
    fn items_of_any_size_are_kept_whole_and_settled_ones_give_their_memory_back() {
        let item = |number: u64| vec![number as u8; [0, 7, 40_000, 0, BLOCK_BYTES, 300][number as usize % 6]];
        let mut backlog = Backlog::default();
        for last in 1..=200 {
            backlog.push(&item(last));
            backlog.discard(Seq(if last < 150 { last / 3 } else { last - last % 4 }));
            let kept = Vec::from_iter((backlog.settled().next().0..=last).map(item));
            assert!(backlog.items().eq(&kept) && Backlog::from(Portable::from(backlog.clone())) == backlog);
            assert_eq!(backlog.weight(), kept.iter().map(|it| it.len() + ITEM_OVERHEAD).sum::<usize>());
            let held =
                backlog.blocks.iter().map(|(_, it)| it.len()).sum::<usize>() + backlog.buffer.capacity();
            assert!(held <= backlog.weight() + 3 * BLOCK_BYTES, "{held} bytes after {last}");
        }
        assert!(backlog.blocks.is_empty() && backlog.buffer.is_empty());
    }

    #[test]
    fn the_digest_of_a_restored_stream_leaves_out_the_items_that_it_inherited() {
        let mut original = of(&["answered", "inherited"]);
        original.settle(Seq(1));
        let mut restored = original.emptied_for_restore(original.settled());
        ["inherited", "own"].iter().for_each(|item| restored.push(item.as_bytes()));
        assert!(restored.accounts_for(Seq(2), Some(Digest::default())));
        assert!(restored.accounts_for(Seq(3), Some(Digest::default().chain(b"own"))));
    }
}
