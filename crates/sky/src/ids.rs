//! How hosts, sites and instants are identified within one sky.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A satellite, numbered from zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HostId(pub u32);

/// A site's position in one sky's list of sites. Editing the list changes it, so whatever is stored
/// or sent between hosts holds a [`SiteName`] instead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SiteId(pub u32);

impl fmt::Display for HostId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "h{}", self.0)
    }
}

impl fmt::Display for SiteId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "site{}", self.0)
    }
}

/// Real time since the sky's schedule began. A sped-up sky has shorter windows, not faster seconds.
pub type SkyTime = Duration;
