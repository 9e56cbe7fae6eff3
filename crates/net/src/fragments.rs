//! Unreliable messages of any size up to [`MAX_DATAGRAM`], carried in QUIC datagrams.
//!
//! A datagram starts with the number of fragments in its message. If that is 1, the message follows.
//! Otherwise come the fragment's index, a 32-bit little-endian message number, and the fragment.

use std::collections::VecDeque;

use bytes::{Buf, BufMut, Bytes, BytesMut};

/// The largest unreliable message. It has room for the largest output, and all the failures that a client can be owed.
pub const MAX_DATAGRAM: usize = 270 << 10;

const MAX_WITH_SLOT: usize = MAX_DATAGRAM + size_of::<u32>();
/// What a shared connection's datagram takes beside one piece.
pub(crate) const PACKING_OVERHEAD: usize = 3;
const FRAGMENT_HEADER: usize = 6;
/// QUIC's least packet, less the overhead of one that holds a single datagram.
pub(crate) const LEAST_DATAGRAM_ROOM: usize = 1100;
/// The first byte of a message that is in one datagram.
pub(crate) const WHOLE: u8 = 1;
// The number of fragments is sent in one byte, and the first may be short.
const _: () = assert!(
    MAX_WITH_SLOT.div_ceil(LEAST_DATAGRAM_ROOM - PACKING_OVERHEAD - FRAGMENT_HEADER) < u8::MAX as usize
);
/// Messages that lost a fragment are pushed out by newer ones.
const MAX_PARTIAL: usize = 16;
/// On a connection that clients share, nearly every packet ends within a message.
const MAX_PARTIAL_IF_SHARED: usize = 64;
/// A partial message is dropped once the numbers have moved this far, so that it is gone long before they wrap.
const MAX_DISTANCE: u32 = 1 << 16;

/// Cuts `message` into datagrams of at most `room` bytes. `room` must be at least [`LEAST_DATAGRAM_ROOM`].
pub(crate) fn split(message: &[u8], number: u32, room: usize, mut emit: impl FnMut(Bytes)) {
    if message.len() < room {
        return emit([&[WHOLE], message].concat().into());
    }
    let mut buffer = BytesMut::with_capacity(message.len().div_ceil(room - FRAGMENT_HEADER) * room);
    for (header, fragment) in cut(message, number, room, room) {
        buffer.put_slice(&header);
        buffer.put_slice(fragment);
        emit(buffer.split().freeze());
    }
}

/// The headers and fragments of a message that does not fit in `first` bytes. Each later fragment takes `room` at most.
pub(crate) fn cut(
    message: &[u8],
    number: u32,
    first: usize,
    room: usize,
) -> impl Iterator<Item = ([u8; FRAGMENT_HEADER], &[u8])> {
    let (first, rest) = message.split_at(first - FRAGMENT_HEADER);
    let (rest, [a, b, c, d]) = (rest.chunks(room - FRAGMENT_HEADER), number.to_le_bytes());
    let count = 1 + rest.len() as u8;
    (0..count).zip([first].into_iter().chain(rest)).map(move |(index, it)| ([count, index, a, b, c, d], it))
}

#[derive(Default)]
pub(crate) struct Reassembly {
    pub is_shared: bool,
    partial: VecDeque<Partial>,
}

struct Partial {
    number: u32,
    fragments: Vec<Option<Bytes>>,
    missing: usize,
    bytes: usize,
}

impl Reassembly {
    /// Returns the message that `datagram` completes. A malformed datagram counts as lost.
    pub fn accept(&mut self, mut datagram: Bytes) -> Option<Bytes> {
        let count = usize::from(datagram.try_get_u8().ok()?);
        if count == 1 {
            return Some(datagram);
        }
        let index = usize::from(datagram.try_get_u8().ok()?);
        let at = self.position(datagram.try_get_u32_le().ok()?, count);
        let partial = &mut self.partial[at];
        let slot = partial.fragments.get_mut(index).filter(|slot| slot.is_none())?;
        if partial.bytes + datagram.len() > MAX_WITH_SLOT {
            return None;
        }
        partial.bytes += datagram.len();
        partial.missing -= 1;
        // A copy, because a slice would keep its whole batch of packets alive and defeat the bound.
        *slot = Some(Bytes::copy_from_slice(&datagram));
        if partial.missing > 0 {
            return None;
        }
        let whole = self.partial.remove(at)?;
        let mut message = BytesMut::with_capacity(whole.bytes);
        whole.fragments.iter().flatten().for_each(|fragment| message.put_slice(fragment));
        Some(message.freeze())
    }

    fn position(&mut self, number: u32, count: usize) -> usize {
        self.partial.iter().rposition(|partial| partial.number == number).unwrap_or_else(|| {
            self.partial.retain(|it| (number.wrapping_sub(it.number) as i32).unsigned_abs() < MAX_DISTANCE);
            if self.partial.len() == if self.is_shared { MAX_PARTIAL_IF_SHARED } else { MAX_PARTIAL } {
                self.partial.pop_front();
            }
            self.partial.push_back(Partial {
                number,
                fragments: vec![None; count],
                missing: count,
                bytes: 0,
            });
            self.partial.len() - 1
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_fragment_is_not_joined_to_one_from_before_the_numbers_wrapped() {
        let mut reassembly = Reassembly::default();
        let mut carry = |number: u32, byte: u8, arriving: usize| {
            let mut datagrams = Vec::new();
            split(&[byte; 1200], number, 1100, |datagram| datagrams.push(datagram));
            Vec::from_iter(datagrams.into_iter().take(arriving).filter_map(|it| reassembly.accept(it)))
        };
        assert!(carry(0, 1, 1).is_empty());
        (1..u32::MAX).step_by(1 << 20).for_each(|number| assert_eq!(carry(number, 2, 2).len(), 1));
        assert_eq!(carry(0, 3, 2), [vec![3; 1200]]);
    }

    proptest! {
        #[test]
        fn fragments_in_any_order_give_the_message_once(size in 0..=MAX_DATAGRAM, turn in 0..200usize) {
            let message: Vec<u8> = (0..size).map(|i| (i % 251) as u8).collect();
            let mut datagrams = Vec::new();
            split(&message, 7, 1100, |datagram| datagrams.push(datagram));
            prop_assert!(datagrams.iter().all(|datagram| datagram.len() <= 1100));
            let turn = turn % datagrams.len();
            datagrams.rotate_left(turn);
            let mut reassembly = Reassembly::default();
            let whole: Vec<_> = datagrams.into_iter().filter_map(|d| reassembly.accept(d)).collect();
            prop_assert_eq!(whole, vec![Bytes::from(message)]);
        }

        #[test]
        fn garbage_is_bounded(datagrams in prop::collection::vec(prop::collection::vec(0..4u8, 0..9), 0..300)) {
            let mut reassembly = Reassembly::default();
            for datagram in datagrams {
                reassembly.accept(datagram.into());
                prop_assert!(reassembly.partial.len() <= MAX_PARTIAL);
            }
        }
    }
}
