//! The kinds of host.

use std::fmt;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// The code generator with which a host runs apps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum Engine {
    #[default]
    Cranelift,
    Winch,
    Pulley,
}

impl fmt::Display for Engine {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Cranelift => "cranelift",
            Self::Winch => "winch",
            Self::Pulley => "pulley",
        })
    }
}

/// A kind of host. Classes that list no `hosts` are dealt out in turn to the hosts no class lists.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct HostClass {
    /// The numbers of the hosts in this class.
    pub hosts: Vec<u32>,
    /// How fast it runs an app; 1 is the reference.
    pub speed: f64,
    pub engine: Engine,
}

impl Default for HostClass {
    fn default() -> Self {
        Self { hosts: Vec::new(), speed: 1.0, engine: Engine::default() }
    }
}
