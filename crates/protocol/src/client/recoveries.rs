//! The recoveries that hosts have named to a client.
//!
//! An acknowledgement from before a recovery may still be on its way, though the recovered log has lost it. So a
//! client that hears of one begins a new *round*, and takes only what a source sends in answer to that round. A crew
//! that is gone cannot answer it. One that is still running can, so a stale crew cannot cut a client off from it.

use std::collections::BTreeMap;

use crate::{HostId, Term};

#[derive(Default)]
pub(super) struct Recoveries {
    pub round: u32,
    named: BTreeMap<HostId, Term>,
    latest: Term,
}

impl Recoveries {
    pub fn is_news(&self, recovery: Term) -> bool {
        recovery > Term(0) && !self.named.values().any(|&named| named == recovery)
    }

    pub fn note(&mut self, from: HostId, recovery: Term) {
        self.round += u32::from(self.is_news(recovery));
        self.named.insert(from, recovery);
        self.latest = recovery;
    }

    /// The recovery that this host is likely to ask about. A round has begun since the client heard of it.
    pub fn for_host(&self, host: HostId) -> Term {
        self.named.get(&host).copied().unwrap_or(self.latest)
    }
}
