//! A trunk datagram: a header, then items until it ends. All of that is `postcard`, and a keyed hash of it follows.
//!
//! Nothing is encrypted here, since the packets inside are QUIC's.

use serde::{Deserialize, Serialize};

use crate::LinkId;
use crate::address::Endpoint;
use crate::clock::Nanos;
use crate::link::Class;

const TAG_BYTES: usize = blake3::OUT_LEN;
/// The largest header, plus the hash.
pub(super) const HEADER_ROOM: usize = 56 + TAG_BYTES;
/// The largest item, excluding a train's bytes.
pub(super) const ITEM_ROOM: usize = 40;

#[derive(Serialize, Deserialize)]
pub(super) struct Header {
    pub seed: u64,
    pub machine: usize,
    /// Counts this lane's datagrams to this peer from zero, so that real loss can be reported.
    pub number: u64,
    pub sent: Nanos,
    /// See [`Offset`](super::offset::Offset).
    pub reverse: Option<i64>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Item<'a> {
    Train {
        from: Endpoint,
        to: Endpoint,
        /// On the sender's clock.
        due: Nanos,
        /// When the sender's relay took it from its party, on the same clock.
        taken: Nanos,
        in_order: bool,
        judged: bool,
        stride: u16,
        #[serde(serialize_with = "as_one_piece")]
        bytes: &'a [u8],
    },
    /// How much of a link the sender is using.
    Load { link: LinkId, class: Class, bytes_per_second: u64, backlog: Nanos },
}

fn as_one_piece<S: serde::Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

pub(super) fn append(buffer: &mut Vec<u8>, value: &impl Serialize) {
    postcard::to_io(value, buffer).expect("writing to memory cannot fail");
}

pub(super) fn seal(datagram: &mut Vec<u8>, key: &[u8; 32]) {
    datagram.extend(blake3::keyed_hash(key, datagram).as_bytes());
}

/// Returns what was sealed, if it was with this key.
pub(super) fn unseal<'a>(datagram: &'a [u8], key: &[u8; 32]) -> Option<&'a [u8]> {
    let (sealed, tag) = datagram.split_last_chunk::<TAG_BYTES>()?;
    (blake3::keyed_hash(key, sealed) == *tag).then_some(sealed)
}

/// The items stop at the first that is malformed.
pub(super) fn parse(datagram: &[u8]) -> Option<(Header, impl Iterator<Item = Item<'_>>)> {
    let (header, mut rest) = postcard::take_from_bytes(datagram).ok()?;
    let items = std::iter::from_fn(move || {
        let (item, after) = postcard::take_from_bytes(rest).ok()?;
        rest = after;
        Some(item)
    });
    Some((header, items))
}
