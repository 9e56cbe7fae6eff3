//! The format of a packet, and its keys. Numbers are little-endian.
//!
//! | Bytes | Field |
//! |---|---|
//! | 2 | `MAGIC` |
//! | 8 | The name of the connection and direction |
//! | 6 | The packet's number, from 1. It is the nonce, and chooses the key |
//! | 12 | The sender's [`Report`]. From here on the packet is encrypted |
//! | | [Records](Kind), each after its kind and its length in 16 bits, and then zeros |
//! | 16 | A tag that covers the header too |

use bytes::{Buf, BufMut, Bytes, BytesMut};
use quinn_proto::{Connection, Side};
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

/// To QUIC this is a long header of a version that does not exist.
const MAGIC: [u8; 2] = [0xff, b'l'];
pub(super) const NUMBER_BYTES: usize = 6;
const HEADER_BYTES: usize = MAGIC.len() + size_of::<Name>() + NUMBER_BYTES;
pub(super) const RECORDS_AT: usize = HEADER_BYTES + 2 * NUMBER_BYTES;
pub(super) const TAG_BYTES: usize = 16;
pub(super) const RECORD_HEADER_BYTES: usize = 3;
/// A message's lane, its number in that lane, and its length.
pub(super) const MESSAGE_HEADER_BYTES: usize = 1 + NUMBER_BYTES + 4;
/// Half of what RFC 9001, 6.6 allows one AES-GCM key. Tests cross from key to key much sooner.
const PACKETS_PER_KEY: u64 = if cfg!(test) { 1 << 6 } else { 1 << 22 };
const EXPORTER_LABEL: &[u8] = b"EXPORTER-statite-own-packets";

pub(crate) type Name = [u8; 8];

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Kind {
    Datagram = 1,
    /// A message's header and its first bytes.
    Message = 2,
    /// More of the message before.
    Continuation = 3,
    /// It is empty, and asks for a report.
    Probe = 4,
}

/// What has arrived of the other direction's packets.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Report {
    pub newest: u64,
    /// The last packet that followed a gap, or held a message that could not be delivered in order.
    pub last_fault: u64,
}

/// The name in a packet, if it is one of ours.
pub(crate) fn name_in(packet: &[u8]) -> Option<Name> {
    packet.strip_prefix(&MAGIC)?.first_chunk().copied()
}

/// Secrets that only the two ends of a connection have.
pub(crate) trait Exporter {
    fn export(&self, context: &[u8]) -> Option<[u8; 16]>;
}

impl Exporter for Connection {
    fn export(&self, context: &[u8]) -> Option<[u8; 16]> {
        let mut secret = [0; 16];
        self.crypto_session().export_keying_material(&mut secret, EXPORTER_LABEL, context).ok()?;
        Some(secret)
    }
}

/// For one direction of one connection.
pub(super) struct Keys {
    pub name: Name,
    sender: Side,
    /// The packet numbers that `keys[0]` is for, divided by `PACKETS_PER_KEY`. The next key is ready, so that a forged
    /// number costs no work.
    generation: u64,
    keys: [LessSafeKey; 2],
}

impl Keys {
    pub fn new(exporter: &impl Exporter, sender: Side) -> Option<Self> {
        let name = *exporter.export(&[sender.is_server().into()])?.first_chunk()?;
        let keys = [key(exporter, sender, 0)?, key(exporter, sender, 1)?];
        Some(Self { name, sender, generation: 0, keys })
    }

    /// `packet` holds its records, with room before and after them for the rest.
    pub fn seal(&mut self, exporter: &impl Exporter, number: u64, report: Report, packet: &mut [u8]) {
        self.advance_to(exporter, number);
        let mut fields = &mut packet[..RECORDS_AT];
        fields.put_slice(&MAGIC);
        fields.put_slice(&self.name);
        [number, report.newest, report.last_fault]
            .into_iter()
            .for_each(|it| fields.put_uint_le(it, NUMBER_BYTES));
        let (header, rest) = packet.split_at_mut(HEADER_BYTES);
        let (contents, tag) = rest.split_at_mut(rest.len() - TAG_BYTES);
        let sealed = self.keys[0].seal_in_place_separate_tag(nonce(number), Aad::from(header), contents);
        tag.copy_from_slice(sealed.expect("a packet is not too long to seal").as_ref());
    }

    /// Returns the packet's number, report and records. One that is late for its key counts as lost.
    pub fn open(&mut self, exporter: &impl Exporter, mut packet: BytesMut) -> Option<(u64, Report, Records)> {
        let (header, sealed) = packet.split_at_mut_checked(HEADER_BYTES)?;
        let number = (&header[HEADER_BYTES - NUMBER_BYTES..]).get_uint_le(NUMBER_BYTES);
        let key = self.keys.get((number / PACKETS_PER_KEY).checked_sub(self.generation)? as usize)?;
        let length = key.open_in_place(nonce(number), Aad::from(header), sealed).ok()?.len();
        self.advance_to(exporter, number);
        packet.advance(HEADER_BYTES);
        packet.truncate(length);
        let mut field = || packet.try_get_uint_le(NUMBER_BYTES).ok();
        let report = Report { newest: field()?, last_fault: field()? };
        Some((number, report, Records(packet.freeze())))
    }

    fn advance_to(&mut self, exporter: &impl Exporter, number: u64) {
        if number / PACKETS_PER_KEY > self.generation {
            self.generation += 1;
            self.keys[0] = key(exporter, self.sender, self.generation + 1).expect("it has exported before");
            self.keys.reverse();
        }
    }
}

fn key(exporter: &impl Exporter, sender: Side, generation: u64) -> Option<LessSafeKey> {
    let secret = exporter.export(&[&[sender.is_server().into()][..], &generation.to_le_bytes()].concat())?;
    UnboundKey::new(&AES_128_GCM, &secret).ok().map(LessSafeKey::new)
}

fn nonce(number: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[..8].copy_from_slice(&number.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

/// They end at the padding, or at anything malformed.
pub(super) struct Records(Bytes);

impl Iterator for Records {
    type Item = (Kind, Bytes);

    fn next(&mut self) -> Option<Self::Item> {
        let kinds = [Kind::Datagram, Kind::Message, Kind::Continuation, Kind::Probe];
        let (code, length) = (self.0.try_get_u8().ok()?, usize::from(self.0.try_get_u16_le().ok()?));
        let kind = kinds.into_iter().find(|&kind| kind as u8 == code && length <= self.0.len())?;
        Some((kind, self.0.split_to(length)))
    }
}
