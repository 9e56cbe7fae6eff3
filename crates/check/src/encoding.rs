//! How times and payloads are written in JSON.

pub(crate) mod micros {
    use std::time::Duration;

    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(span: &Duration, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_u64(span.as_micros().try_into().unwrap_or(u64::MAX))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
        u64::deserialize(deserializer).map(Duration::from_micros)
    }
}

pub(crate) mod base64 {
    use base64::prelude::{BASE64_STANDARD, Engine};
    use bytes::Bytes;
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(bytes: &Bytes, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&BASE64_STANDARD.encode(bytes))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
        decode(String::deserialize(deserializer)?)
    }

    fn decode<E: Error>(text: String) -> Result<Bytes, E> {
        BASE64_STANDARD.decode(text).map(Bytes::from).map_err(E::custom)
    }

    pub mod each {
        use super::*;

        pub fn serialize<S: Serializer>(all: &[Bytes], serializer: S) -> Result<S::Ok, S::Error> {
            serializer.collect_seq(all.iter().map(|bytes| BASE64_STANDARD.encode(bytes)))
        }

        pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Bytes>, D::Error> {
            Vec::<String>::deserialize(deserializer)?.into_iter().map(decode).collect()
        }
    }
}
