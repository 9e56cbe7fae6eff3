//! The apps of which the HTTP API may create sessions.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use statite_protocol::BundleHash;

/// By the name that callers give.
pub type Apps = BTreeMap<String, AppVersion>;

/// Written as the hash that `statite deploy` prints.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct AppVersion(pub BundleHash);

impl Serialize for AppVersion {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&blake3::Hash::from(self.0))
    }
}

impl<'de> Deserialize<'de> for AppVersion {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let hash = blake3::Hash::from_hex(String::deserialize(deserializer)?);
        hash.map(|it| Self(it.into()))
            .map_err(|_| de::Error::custom("expected the hash that `statite deploy` printed"))
    }
}
