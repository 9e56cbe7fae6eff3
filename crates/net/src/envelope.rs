//! A copy of a message between two hosts, sealed so that others can carry it.
//!
//! The keys are exported from the TLS session of the two hosts' own connection, so nobody else can read or
//! forge an envelope, and it means nothing once that connection has ended. A message's lane and number are
//! never repeated on a connection, and make the nonce.
//!
//! A host may also send an *envelope* with a copy of a message to a forwarder or a station, in the message's own lane.
//! The forwarder checks that `from` is the sender, and passes it to `via`. If `via` is not `to`, that host passes it on
//! in lane 16, which is sent before all others. Numbers are little-endian.
//!
//! | Bytes | |
//! |---|---|
//! | 0 to 11 | The hosts `from`, `to` and `via` |
//! | 12 | The lane |
//! | 13 to 20 | The message's sequence number in that lane on the connection from `from` to `to`, from 0 |
//! | 21 to 28 | The sequence number of the session's previous message there, which must be delivered first |
//! | 29 on | The message under AES-128-GCM, with the bytes before as associated data |
//!
//! The key is exported from that connection's TLS session, with the label `EXPORTER-statite-envelope` and one byte of
//! context: 1 if the sender accepted the connection, and 0 if it dialled. The nonce is the lane four times, and then
//! the sequence number. A message is delivered once, from the lane or from an envelope.

use bytes::{Buf, BufMut, Bytes};
use quinn_proto::Connection;
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use statite_sky::HostId;

use crate::lanes::Lane;

const HEADER_BYTES: usize = 29;
/// How much longer an envelope is than its message.
const OVERHEAD: usize = HEADER_BYTES + 16;
const EXPORTER_LABEL: &[u8] = b"EXPORTER-statite-envelope";

/// The envelope's plaintext header. It is authenticated along with the message.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Header {
    pub from: HostId,
    pub to: HostId,
    /// The host to which the forwarder sends it: `to`, or one that passes it on over the mesh.
    pub via: HostId,
    pub lane: Lane,
    /// The message's place in its lane, from zero.
    pub number: u64,
    /// The place of an earlier message, which it must not overtake.
    pub after: u64,
}

impl Header {
    pub fn of(mut envelope: &[u8]) -> Option<Self> {
        if envelope.len() < OVERHEAD {
            return None;
        }
        let [from, to, via] = [(); 3].map(|()| HostId(envelope.get_u32_le()));
        let (lane, number, after) = (Lane(envelope.get_u8()), envelope.get_u64_le(), envelope.get_u64_le());
        (lane.0 < Lane::COUNT && after < number).then_some(Self { from, to, via, lane, number, after })
    }

    fn nonce(self) -> Nonce {
        let mut nonce = [self.lane.0; 12];
        nonce[4..].copy_from_slice(&self.number.to_le_bytes());
        Nonce::assume_unique_for_key(nonce)
    }
}

/// One connection's keys, a different one for each direction.
pub(crate) struct EnvelopeKeys {
    sealing: LessSafeKey,
    opening: LessSafeKey,
}

impl EnvelopeKeys {
    /// `None` until the handshake is over.
    pub fn of(connection: &Connection) -> Option<Self> {
        let key = |sender: quinn_proto::Side| {
            let (mut secret, context) = ([0; 16], [u8::from(sender.is_server())]);
            connection.crypto_session().export_keying_material(&mut secret, EXPORTER_LABEL, &context).ok()?;
            UnboundKey::new(&AES_128_GCM, &secret).ok().map(LessSafeKey::new)
        };
        Some(Self { sealing: key(connection.side())?, opening: key(!connection.side())? })
    }

    pub fn seal(&self, header: Header, message: &[u8]) -> Option<Bytes> {
        let mut envelope = Vec::with_capacity(OVERHEAD + message.len());
        [header.from, header.to, header.via].into_iter().for_each(|host| envelope.put_u32_le(host.0));
        envelope.put_u8(header.lane.0);
        envelope.put_u64_le(header.number);
        envelope.put_u64_le(header.after);
        envelope.put_slice(message);
        let (outside, inside) = envelope.split_at_mut(HEADER_BYTES);
        let tag = self.sealing.seal_in_place_separate_tag(header.nonce(), Aad::from(outside), inside).ok()?;
        envelope.put_slice(tag.as_ref());
        Some(envelope.into())
    }

    pub fn open(&self, envelope: &[u8]) -> Option<Bytes> {
        let nonce = Header::of(envelope)?.nonce();
        let (outside, inside) = envelope.split_at(HEADER_BYTES);
        let mut message = inside.to_vec();
        let length = self.opening.open_in_place(nonce, Aad::from(outside), &mut message).ok()?.len();
        message.truncate(length);
        Some(message.into())
    }
}
