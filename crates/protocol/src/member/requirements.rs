//! What the source asks a member to hold, and how soon.

use crate::{BaseKind, BundleHash, HostId, Index, Urgency};

/// What a member should hold, and where it can get it.
pub(crate) struct Requirements<'a> {
    pub donors: &'a [HostId],
    pub base: BaseKind,
    pub urgency: Urgency,
    pub waits_to_load: bool,
    pub trim_through: Index,
    pub turn_rate: f32,
    pub catching_up: bool,
    pub bundle: Option<BundleHash>,
}
