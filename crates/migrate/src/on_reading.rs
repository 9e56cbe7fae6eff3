//! Converts a record of version 4 or 5 each time that it is read. Its file stays as it is, and may be sent to another host.

use std::io;

use bytes::Bytes;
use statite_membrane::{Header, Image};
use statite_protocol::wire::{self, Tombstone};
use statite_protocol::{BaseMetadata, ReplicaMetadata, Stored};

use crate::convert::{by_name, encode, whole};
use crate::{invalid, v5};

/// A record that cannot be converted is returned as it is, and [`Stored::check`] then refuses it.
pub fn current_record(mut stored: Stored) -> Stored {
    match &mut stored {
        Stored::Member { metadata, .. } => {
            replace(metadata, |old| encode::<ReplicaMetadata>(v5::ReplicaMetadata::decode(old)?));
        }
        Stored::Retired { tombstone, .. } => {
            replace(tombstone, |old| encode::<Tombstone>(whole::<v5::Tombstone>(old)?));
        }
    }
    stored
}

fn replace(record: &mut Bytes, convert: impl FnOnce(&[u8]) -> io::Result<Bytes>) {
    match old_body(record).map(convert) {
        Some(Ok(new)) => *record = new,
        Some(Err(error)) => tracing::error!(%error, "cannot convert a session's record"),
        None => {}
    }
}

/// The protocol's part of a base.
pub fn read_base_metadata(bytes: &[u8]) -> io::Result<BaseMetadata> {
    match old_body(bytes) {
        Some(old) => by_name(v5::BaseMetadata::decode(old)?),
        None => wire::decode(bytes).map_err(invalid),
    }
}

/// The membrane's part of a base.
pub fn convert_header(image: &mut Image) -> io::Result<()> {
    let Some(old) = old_body(image.header()) else { return Ok(()) };
    let header = by_name::<Header>(v5::Header::decode(old)?)?.encode();
    image.reshape(header, image.memory().len()).map_err(invalid)
}

fn old_body(record: &[u8]) -> Option<&[u8]> {
    if let [4 | 5, body @ ..] = record { Some(body) } else { None }
}
