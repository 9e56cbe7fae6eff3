//! What follows when a copy's replay differs from what the source recorded.
//!
//! Either of them may be wrong. So the source's state goes to no other host until the member has got past that entry,
//! by replay from a base or with the state of a third member. If no replay agrees with the source, no second disk can
//! rebuild the session, and it stops with every state kept.

use std::collections::BTreeMap;

use crate::timing::LOST_AFTER;
use crate::{HostId, Position, Time};

#[derive(Default)]
pub(crate) struct Divergences {
    /// The entry that this member could not replay, and the source at that time.
    own: Option<(Position, Option<HostId>)>,
    /// The hosts that other members disagree with, and when that was last heard.
    heard: BTreeMap<HostId, Time>,
}

impl Divergences {
    pub fn note(&mut self, entry: Position, source: Option<HostId>) {
        let (latest, _) = self.own.get_or_insert((entry, source));
        *latest = entry.max(*latest);
    }

    pub fn settle_if(&mut self, is_settled: impl FnOnce(Position) -> bool) {
        self.own.take_if(|&mut (entry, _)| is_settled(entry));
    }

    pub fn is_settled(&self) -> bool {
        self.own.is_none()
    }

    pub fn disagrees_with(&self) -> Option<HostId> {
        self.own?.1
    }

    pub fn hear(&mut self, now: Time, host: HostId) {
        self.heard.insert(host, now);
    }

    pub fn allow_donor(&self, now: Time, host: HostId) -> bool {
        self.disagrees_with() != Some(host)
            && self.heard.get(&host).is_none_or(|&at| now.since(at) > LOST_AFTER)
    }
}
