//! What the source asks a member to hold, and how soon.

use std::time::Duration;

use crate::{BundleHash, HostId, Index};

/// What a member should hold, and where it can get it.
pub(crate) struct Requirements<'a> {
    pub donors: &'a [HostId],
    pub urgency: Urgency,
    pub waits_to_load: bool,
    pub trim_through: Index,
    pub turn_rate: f32,
    pub catching_up: bool,
    pub bundle: Option<BundleHash>,
}

/// How soon a base is needed, and whether the session stops if it is late.
#[derive(Clone, Copy)]
pub(crate) struct Urgency {
    pub within: Duration,
    pub vital: bool,
    /// As in [`Fetch`](crate::Fetch).
    pub is_repair: bool,
    pub stored_from: Option<Index>,
}
