//! Many clients' messages in as few packets as possible, on a connection that they share.
//!
//! Every datagram but the last of a flush is full, because the kernel takes many packets in one call only if they are of
//! one size. After a first byte of 1 come pieces, each after its length in 16 bits, and then zeros. A piece is a whole
//! message or a [fragment](crate::fragments), so a lost packet costs only the messages that are in it. A message begins
//! with its slot in 32 bits. Numbers are little-endian.

use bytes::{Buf, BufMut, Bytes, BytesMut};

use crate::event::Slot;
use crate::fragments::{self, PACKING_OVERHEAD, WHOLE};

const FIRST_BYTE: u8 = 1;
const LENGTH_BYTES: usize = 2;
const _: () = assert!(PACKING_OVERHEAD == 1 + LENGTH_BYTES);
/// With its header. A shorter one is not worth that.
const LEAST_FRAGMENT: usize = 64;
/// Datagrams are cut from one buffer, so that a tick takes one allocation at most.
const BUFFER_BYTES: usize = 32 << 10;

#[derive(Default)]
pub(crate) struct Packer {
    /// The datagram that is being filled, and its size when it is full.
    open: BytesMut,
    room: usize,
    fragmented: u32,
}

impl Packer {
    /// Emits the datagrams that this fills. `room` is the size of a new one.
    pub fn push(
        &mut self,
        slot: Slot,
        message: &[u8],
        room: usize,
        copies: usize,
        mut emit: impl FnMut(Bytes),
    ) {
        let slot = slot.0.to_le_bytes();
        let whole = [&[WHOLE][..], &slot, message];
        let largest = room - PACKING_OVERHEAD;
        let left = Some(self.left()).filter(|&left| left >= LEAST_FRAGMENT).unwrap_or(largest).min(largest);
        if length_of(&whole) <= left {
            return self.push_piece(&whole, room, &mut emit);
        }
        self.fragmented = self.fragmented.wrapping_add(1);
        let message = [&slot, message].concat();
        for _ in 0..copies {
            for (header, fragment) in fragments::cut(&message, self.fragmented, left, largest) {
                self.push_piece(&[&header, fragment], room, &mut emit);
            }
        }
    }

    /// The datagram that is not full yet.
    pub fn finish(&mut self) -> Option<Bytes> {
        (!self.open.is_empty()).then(|| self.open.split().freeze())
    }

    /// The longest piece that the open datagram can take.
    fn left(&self) -> usize {
        if self.open.is_empty() { 0 } else { self.room.saturating_sub(self.open.len() + LENGTH_BYTES) }
    }

    fn push_piece(&mut self, parts: &[&[u8]], room: usize, emit: &mut impl FnMut(Bytes)) {
        let length = length_of(parts);
        if length > self.left() {
            if !self.open.is_empty() {
                self.open.resize(self.room, 0);
                emit(self.open.split().freeze());
            }
            if self.open.capacity() < room {
                self.open.reserve(BUFFER_BYTES);
            }
            self.room = room;
            self.open.put_u8(FIRST_BYTE);
        }
        self.open.put_u16_le(length as u16);
        parts.iter().for_each(|part| self.open.put_slice(part));
    }
}

fn length_of(parts: &[&[u8]]) -> usize {
    parts.iter().map(|part| part.len()).sum()
}

/// The pieces of one datagram. What is malformed counts as lost.
#[derive(Default)]
pub(crate) struct Pieces(Bytes);

impl Pieces {
    pub fn of(mut datagram: Bytes) -> Self {
        if datagram.try_get_u8() == Ok(FIRST_BYTE) { Self(datagram) } else { Self::default() }
    }
}

impl Iterator for Pieces {
    type Item = Bytes;

    fn next(&mut self) -> Option<Bytes> {
        let mut rest = std::mem::take(&mut self.0);
        let length = usize::from(rest.try_get_u16_le().ok()?);
        let piece = (1..=rest.len()).contains(&length).then(|| rest.split_to(length))?;
        self.0 = rest;
        Some(piece)
    }
}

/// Takes a message that has been put together from pieces.
pub(crate) fn split_slot(mut message: Bytes) -> Option<(Slot, Bytes)> {
    Some((Slot(message.try_get_u32_le().ok()?), message))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::fragments::{LEAST_DATAGRAM_ROOM, MAX_DATAGRAM, Reassembly};

    proptest! {
        #[test]
        fn messages_of_any_size_come_back_from_datagrams_that_are_all_full_but_the_last(
            sizes in prop::collection::vec(prop_oneof![20 => 0..1300usize, 1 => Just(MAX_DATAGRAM)], 1..30),
        ) {
            let message = |(slot, &size)| (Slot(slot), Bytes::from_iter((0..size).map(|it| (it % 251) as u8)));
            let messages = Vec::from_iter((0..).zip(&sizes).map(message));
            let (mut packer, mut datagrams) = (Packer::default(), Vec::new());
            for (slot, message) in &messages {
                packer.push(*slot, message, LEAST_DATAGRAM_ROOM, 1, |it| datagrams.push(it));
            }
            prop_assert!(datagrams.iter().all(|it| it.len() == LEAST_DATAGRAM_ROOM));
            let mut reassembly = Reassembly::default();
            let pieces = datagrams.into_iter().chain(packer.finish()).flat_map(Pieces::of);
            prop_assert_eq!(Vec::from_iter(pieces.filter_map(|it| split_slot(reassembly.accept(it)?))), messages);
        }
    }
}
