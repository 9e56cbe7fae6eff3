//! From the bytes of a stored value to today's type.

use std::io;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use statite_protocol::wire::{self, Tombstone};
use statite_protocol::{BaseMetadata, Crew, Entry, EntryKind, Position, Recording, ReplicaMetadata};

use crate::{invalid, v1, v3};

pub fn metadata(old: &[u8]) -> io::Result<Bytes> {
    encode::<ReplicaMetadata>(decode::<v1::ReplicaMetadata, v3::ReplicaMetadata>(old)?)
}

pub fn tombstone(old: &[u8]) -> io::Result<Bytes> {
    encode::<Tombstone>(decode::<v1::Tombstone, v3::Tombstone>(old)?)
}

pub fn base_metadata(old: &[u8]) -> io::Result<Bytes> {
    encode::<BaseMetadata>(decode::<v1::BaseMetadata, v3::BaseMetadata>(old)?)
}

pub fn entry(position: Position, kind: u32, old: &[u8]) -> io::Result<Entry> {
    let (kind, data) = match kind {
        0 if old.is_empty() => (EntryKind::Turns, Bytes::new()),
        0 => (
            EntryKind::Turns,
            encode::<Recording>(decode::<v1::Recording, v3::Recording>(old)?.with_marked_start())?,
        ),
        1 => (EntryKind::Crew, encode::<Crew>(decode::<v1::Crew, v3::Crew>(old)?)?),
        _ => return Err(invalid(format!("entry {position} is of an unknown kind"))),
    };
    Ok(Entry { position, kind, data })
}

/// The membrane's part of a base.
pub fn header(old: &[u8]) -> io::Result<Bytes> {
    let mut header = match old {
        [1, body @ ..] => v1::header(body)?,
        [2, body @ ..] => v3::Header::decode(body)?,
        _ => return Err(invalid("the membrane's header is of an unknown version")),
    };
    header.state.cannot_close = true;
    Ok(by_name::<statite_membrane::Header>(header)?.encode().into())
}

/// A value begins with the version of the wire format, which was 2 in stored version 1, and 3 in versions 2 and 3.
pub fn decode<V1: DeserializeOwned + Into<V3>, V3: DeserializeOwned>(old: &[u8]) -> io::Result<V3> {
    match old {
        [2, body @ ..] => whole::<V1>(body).map(V1::into),
        [3, body @ ..] => whole(body),
        _ => Err(invalid("a record is of a version that no release has written")),
    }
}

pub fn whole<T: DeserializeOwned>(mut bytes: &[u8]) -> io::Result<T> {
    let value = take(&mut bytes)?;
    if bytes.is_empty() { Ok(value) } else { Err(invalid("bytes follow the end of a record")) }
}

pub fn take<T: DeserializeOwned>(bytes: &mut &[u8]) -> io::Result<T> {
    let value;
    (value, *bytes) = wire::since7::as_version(5, || postcard::take_from_bytes(bytes))
        .map_err(|it| invalid(format!("a record is malformed ({it})")))?;
    Ok(value)
}

/// Matches fields and variants by their names, so today's types may keep theirs private, and in any order. The tests in
/// `stored_types` show that each has a place.
pub fn by_name<New: DeserializeOwned>(old: impl Serialize) -> io::Result<New> {
    rmp_serde::from_slice(&rmp_serde::to_vec_named(&old).map_err(invalid)?).map_err(invalid)
}

pub fn encode<New: DeserializeOwned + Serialize>(old: impl Serialize) -> io::Result<Bytes> {
    by_name::<New>(old).map(|new| wire::encode(&new))
}
