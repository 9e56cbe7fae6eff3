//! The two kinds of packet: a part of a parcel, and a receiver's report.
//!
//! | Bytes | Field |
//! |---|---|
//! | 2 | `MAGIC` |
//! | 5 | The name of the connection and direction, which is exported with the key |
//! | 1 | The route, plus `REPORT` in a report |
//! | 4 | The packet's number among those that have the same byte before this. The two make the nonce |
//! | | The contents, encrypted, and a tag that covers the header too |
//!
//! The contents are a report, or the parcel's number (4 bytes) and length (3), this part's index (1), the length of a full
//! part (2), and the part. The tag has 16 bytes.

use bytes::{Buf, BufMut};
use quinn_proto::{Connection, Side};
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};
use statite_sky::RouteNumber;

use super::MAX_PARCEL;
use crate::config::LEAST_PACKET_SIZE;

/// To QUIC this is a long header of a version that does not exist.
const MAGIC: [u8; 2] = [0xff, b's'];
const KEY_BYTES: usize = 16;
const NAME_BYTES: usize = 5;
const NONCE_BYTES: usize = 5;
const HEADER_BYTES: usize = MAGIC.len() + NAME_BYTES + NONCE_BYTES;
const REPORT: u8 = 0x80;
/// A part's contents begin with its parcel's number and length, its own index, and the stride.
const PART_FIELD_BYTES: usize = 4 + 3 + 1 + 2;
pub(super) const PART_OVERHEAD: u16 = (HEADER_BYTES + PART_FIELD_BYTES + 16) as u16;
const EXPORTER_LABEL: &[u8] = b"EXPORTER-statite-parcels";

/// A set of one parcel's parts, a bit for each.
pub(super) type Parts = u128;
const _: () =
    assert!(MAX_PARCEL <= (Parts::BITS as usize - 1) * (LEAST_PACKET_SIZE - PART_OVERHEAD) as usize);

pub(super) fn all_parts(length: usize, stride: u16) -> Parts {
    (1 << length.div_ceil(stride.into()).max(1)) - 1
}

#[derive(Clone, Copy)]
pub(super) struct Part {
    pub route: RouteNumber,
    /// Packets are numbered from 1, and a part that is sent again gets a new number.
    pub packet: u32,
    pub parcel: u32,
    /// Of the whole parcel.
    pub length: usize,
    pub index: u8,
    /// The length of each of the parcel's parts but the last.
    pub stride: u16,
}

impl Part {
    pub fn range(&self) -> std::ops::Range<usize> {
        let start = usize::from(self.index) * usize::from(self.stride);
        start..self.length.min(start + usize::from(self.stride))
    }

    fn is_sound(&self, bytes: &[u8]) -> bool {
        (self.length <= MAX_PARCEL && self.stride >= LEAST_PACKET_SIZE - PART_OVERHEAD)
            && u32::from(self.index) < all_parts(self.length, self.stride).count_ones()
            && self.range().len() == bytes.len()
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct Report {
    pub newest_packet: u32,
    /// Every parcel before this one has arrived, but for the parts that are `lacking`.
    pub parcels: u32,
    pub lacking: Vec<Lacking>,
    /// More was lacking than fits, so it says nothing of later parcels. Otherwise none of those has begun to arrive.
    pub is_cut_short: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Lacking {
    pub parcel: u32,
    /// Zero if no part has arrived, and `parts` then means nothing.
    pub stride: u16,
    pub parts: Parts,
}

pub(super) enum Contents<'a> {
    Part(Part, &'a [u8]),
    Report(RouteNumber, Report),
}

pub(crate) fn is_parcel_packet(packet: &[u8]) -> bool {
    packet.starts_with(&MAGIC)
}

/// For one direction of one connection.
pub(super) struct Keys {
    key: LessSafeKey,
    name: [u8; NAME_BYTES],
}

impl Keys {
    pub fn exported(connection: &Connection, sender: Side) -> Option<Self> {
        let (mut secret, context) = ([0; KEY_BYTES + NAME_BYTES], [u8::from(sender.is_server())]);
        connection.crypto_session().export_keying_material(&mut secret, EXPORTER_LABEL, &context).ok()?;
        Self::new(secret)
    }

    pub fn new(secret: [u8; KEY_BYTES + NAME_BYTES]) -> Option<Self> {
        let (key, &name) = secret.split_last_chunk()?;
        Some(Self { key: LessSafeKey::new(UnboundKey::new(&AES_128_GCM, key).ok()?), name })
    }

    pub fn is_named_by(&self, packet: &[u8]) -> bool {
        packet.strip_prefix(&MAGIC).is_some_and(|rest| rest.starts_with(&self.name))
    }

    /// Appends the packet to `out`.
    pub fn seal_part(&self, part: Part, parcel: &[u8], out: &mut Vec<u8>) {
        self.seal(part.route.index() as u8, part.packet, out, |out| {
            out.put_u32_le(part.parcel);
            out.put_uint_le(part.length as u64, 3);
            out.put_u8(part.index);
            out.put_u16_le(part.stride);
            out.put_slice(&parcel[part.range()]);
        });
    }

    pub fn seal_report(&self, route: RouteNumber, number: u32, report: &Report, out: &mut Vec<u8>) {
        let contents = postcard::to_stdvec(report).expect("writing to memory cannot fail");
        self.seal(route.index() as u8 | REPORT, number, out, |out| out.put_slice(&contents));
    }

    fn seal(&self, kind: u8, number: u32, out: &mut Vec<u8>, write_contents: impl FnOnce(&mut Vec<u8>)) {
        let start = out.len();
        out.put_slice(&MAGIC);
        out.put_slice(&self.name);
        out.put_u8(kind);
        out.put_u32_le(number);
        write_contents(out);
        let (header, contents) = out[start..].split_at_mut(HEADER_BYTES);
        let tag = self.key.seal_in_place_separate_tag(nonce(header), Aad::from(header), contents);
        out.put_slice(tag.expect("a packet is not too long to seal").as_ref());
    }

    pub fn open<'a>(&self, packet: &'a mut [u8]) -> Option<Contents<'a>> {
        let (header, sealed) = packet.split_at_mut_checked(HEADER_BYTES)?;
        let contents = &*self.key.open_in_place(nonce(header), Aad::from(&*header), sealed).ok()?;
        let mut header = &header[HEADER_BYTES - NONCE_BYTES..];
        let (kind, packet) = (header.get_u8(), header.get_u32_le());
        let route = *RouteNumber::ALL.get(usize::from(kind & !REPORT))?;
        if kind & REPORT != 0 {
            return Some(Contents::Report(route, postcard::from_bytes(contents).ok()?));
        }
        let (mut fields, bytes) = contents.split_at_checked(PART_FIELD_BYTES)?;
        let (parcel, length) = (fields.get_u32_le(), fields.get_uint_le(3) as usize);
        let part =
            Part { route, packet, parcel, length, index: fields.get_u8(), stride: fields.get_u16_le() };
        part.is_sound(bytes).then_some(Contents::Part(part, bytes))
    }
}

fn nonce(header: &[u8]) -> Nonce {
    let mut nonce = [0; 12];
    nonce[..NONCE_BYTES].copy_from_slice(&header[HEADER_BYTES - NONCE_BYTES..]);
    Nonce::assume_unique_for_key(nonce)
}
