//! How hard each host would have to work for one session. Hosts measure this, and the sky only weighs it.

use std::collections::BTreeMap;

use crate::advice::HostId;

/// By host, the share of a core that a copy of the session would need there.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct BusyShares(pub BTreeMap<HostId, f32>);

impl BusyShares {
    /// A copy that needs this much cannot be relied on to keep up.
    pub const HOPELESS: f32 = 0.97;
    /// A copy that needs more than this is worth the search for a faster host.
    const COMFORTABLE: f32 = 0.6;

    /// A host that has not been measured is taken to be as good as the best, so that it is chosen and then measured.
    pub fn of(&self, host: HostId) -> f32 {
        let best = || self.0.values().copied().fold(Self::COMFORTABLE, f32::min);
        self.0.get(&host).copied().unwrap_or_else(best)
    }

    pub fn is_hopeless(&self, host: HostId) -> bool {
        self.0.get(&host).is_some_and(|&share| share >= Self::HOPELESS)
    }
}
