//! How hard each host would have to work for one session. Hosts measure this, and the sky only weighs it.

use std::collections::BTreeMap;

use crate::ids::HostId;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct BusyShares {
    /// The share of a core that a copy of the session would need. It is at least 1 if the host has none to give it.
    pub by_host: BTreeMap<HostId, f32>,
    /// Hosts that have no processor time for another follower, though they may have for a source.
    pub full: Vec<HostId>,
}

impl BusyShares {
    /// A copy that needs this much cannot be relied on to keep up.
    pub const HOPELESS: f32 = 0.97;
    /// A copy that needs more than this is worth the search for a faster host.
    const COMFORTABLE: f32 = 0.6;

    /// A host that has not been measured is taken to be as good as the best, so that it is chosen and then measured.
    pub fn of(&self, host: HostId) -> f32 {
        let best = || self.by_host.values().copied().fold(Self::COMFORTABLE, f32::min);
        self.by_host.get(&host).copied().unwrap_or_else(best)
    }

    /// The same for a copy that is not the source, or about to be.
    pub fn as_follower(&self, host: HostId) -> f32 {
        if self.full.contains(&host) { self.of(host).max(1.0) } else { self.of(host) }
    }

    pub fn is_hopeless(&self, host: HostId) -> bool {
        self.by_host.get(&host).is_some_and(|&share| share >= Self::HOPELESS)
    }
}
