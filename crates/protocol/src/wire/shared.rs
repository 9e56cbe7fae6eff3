//! For `#[serde(with)]` on a field of type [`Bytes`]. Under [`decode_shared`] the field becomes a slice of the buffer,
//! with no allocation or copy. It then keeps that whole buffer alive, so use this only for what is soon dropped.

use std::cell::RefCell;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Malformed, decode};

// Serde has no way to pass a value to the fields of a derived type.
thread_local!(static BUFFER: RefCell<Option<Bytes>> = const { RefCell::new(None) });

pub fn decode_shared<T: DeserializeOwned>(bytes: &Bytes) -> Result<T, Malformed> {
    BUFFER.set(Some(bytes.clone()));
    let decoded = decode(bytes);
    BUFFER.set(None);
    decoded
}

pub fn serialize<S: Serializer>(value: &impl Serialize, serializer: S) -> Result<S::Ok, S::Error> {
    value.serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    BUFFER.with_borrow(|buffer| match buffer {
        Some(buffer) => Ok(buffer.slice_ref(<&[u8]>::deserialize(deserializer)?)),
        None => Bytes::deserialize(deserializer),
    })
}

/// The same for a `Vec<Bytes>`.
pub mod list {
    use bytes::Bytes;
    use serde::{Deserialize, Deserializer};

    pub use super::serialize;

    #[derive(Deserialize)]
    #[serde(transparent)]
    struct Item(#[serde(with = "super")] Bytes);

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Bytes>, D::Error> {
        Ok(Vec::deserialize(deserializer)?.into_iter().map(|Item(bytes)| bytes).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Fields(#[serde(with = "super")] Bytes, #[serde(with = "super::list")] Vec<Bytes>);

    #[test]
    fn fields_lie_in_the_buffer_only_when_that_is_asked_for() {
        let sent = Fields("one".into(), vec!["two".into(), Bytes::new()]);
        let buffer = crate::wire::encode(&sent);
        for (decoded, is_shared) in [(decode_shared::<Fields>(&buffer), true), (decode(&buffer), false)] {
            let decoded = decoded.unwrap();
            assert_eq!(decoded, sent);
            let lies_within = |field: &Bytes| buffer.as_ptr_range().contains(&field.as_ptr());
            assert_eq!([&decoded.0, &decoded.1[0]].map(lies_within), [is_shared; 2]);
        }
    }
}
