//! One flush's records, laid out as the packets that will carry them.
//!
//! Every packet but the last is full, because the kernel takes many in one call only if they are of one size.

use bytes::BufMut;

use super::packet::{Kind, MESSAGE_HEADER_BYTES, NUMBER_BYTES, RECORD_HEADER_BYTES, RECORDS_AT, TAG_BYTES};
use crate::lanes::Lane;

/// A buffer that has grown beyond this gives the rest back.
const KEPT_BYTES: usize = 128 << 10;

#[derive(Default)]
pub(super) struct Writer {
    /// The last packet has no room for its tag yet.
    bytes: Vec<u8>,
    /// It may change only while there are no bytes.
    pub packet_size: usize,
    pub packets: usize,
}

impl Writer {
    /// The longest record.
    pub fn room(&self) -> usize {
        self.packet_size - RECORDS_AT - RECORD_HEADER_BYTES - TAG_BYTES
    }

    pub fn push(&mut self, kind: Kind, parts: [&[u8]; 2]) {
        let length = parts[0].len() + parts[1].len();
        if self.left().is_none_or(|left| left < length) {
            self.begin_packet();
        }
        self.bytes.put_u8(kind as u8);
        self.bytes.put_u16_le(length as u16);
        parts.into_iter().for_each(|part| self.bytes.extend_from_slice(part));
    }

    pub fn push_message(&mut self, lane: Lane, number: u64, message: &[u8]) {
        let mut header = [lane.0; MESSAGE_HEADER_BYTES];
        let mut fields = &mut header[1..];
        fields.put_uint_le(number, NUMBER_BYTES);
        fields.put_u32_le(message.len() as u32);
        let left = self.left().filter(|&left| left > header.len()).unwrap_or(self.room());
        let (first, rest) = message.split_at(message.len().min(left - header.len()));
        self.push(Kind::Message, [&header, first]);
        rest.chunks(self.room()).for_each(|part| self.push(Kind::Continuation, [&[], part]));
    }

    pub fn begin_packet(&mut self) {
        self.bytes.resize(self.packets * self.packet_size + RECORDS_AT, 0);
        self.packets += 1;
    }

    /// Lends the packets to `send`, ready to be sealed, and forgets them.
    pub fn drain(&mut self, send: impl FnOnce(&mut [u8])) {
        self.bytes.put_bytes(0, TAG_BYTES);
        send(&mut self.bytes);
        self.packets = 0;
        self.bytes.clear();
        self.bytes.shrink_to(KEPT_BYTES);
    }

    /// The longest record that the last packet can still take.
    fn left(&self) -> Option<usize> {
        (self.packets * self.packet_size).checked_sub(self.bytes.len() + RECORD_HEADER_BYTES + TAG_BYTES)
    }
}
