//! Passes and links that are written out one by one.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::classes::Engine;

/// One window of one host. Keys left out take the sky's values.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct WrittenPass {
    /// The host's number. The sky has every host from zero to the highest number written.
    pub host: u32,
    /// The sites that see this pass; all of them if left out.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sites: Vec<String>,
    /// When it comes into range. It may be negative.
    pub rise_s: f64,
    /// When it goes out of range.
    pub set_s: f64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub speed: Option<f64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub engine: Option<Engine>,
    /// The host's failure domain; its own number if left out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub plane: Option<u32>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ground_ms: Option<f64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reach_before_s: Option<f64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reach_after_s: Option<f64>,
}

/// Which written hosts have a direct link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum Topology {
    /// Every pair has its own link and uses no other.
    #[default]
    Mesh,
    /// Each host is linked to the next number, and the last to the first. Traffic takes the quickest path.
    Ring,
    /// There are only the links in `links`. Traffic takes the quickest path.
    Listed,
}

/// A link between two written hosts, alike in both directions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct WrittenLink {
    pub between: [u32; 2],
    /// The sky's `hop_ms` if left out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub delay_ms: Option<f64>,
    /// The sky's `link_mbit` if left out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mbit: Option<f64>,
}
