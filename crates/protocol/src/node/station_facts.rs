//! What stations have recorded of a session whose crew has not re-formed, and so has no source to ask them.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::context::Context;
use crate::wire::{HostRequest, ToStation};
use crate::{Action, End, Facts, SiteName, StationId, Time};

const ASK_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct StationFacts {
    /// By the station's number.
    answers: BTreeMap<u32, Facts>,
    ask_at: Time,
}

impl StationFacts {
    /// Call it whenever the answers are needed. Only a host in range of the site gets any. Returns whether it has asked.
    pub fn refresh(&mut self, ctx: &mut Context, site: SiteName) -> bool {
        if ctx.now < self.ask_at {
            return false;
        }
        self.ask_at = ctx.now + ASK_INTERVAL;
        for number in Vec::from_iter(ctx.host.stations.at(site)) {
            let message = ToStation { session: ctx.session, request: HostRequest::Read };
            ctx.act(Action::SendToStation { to: StationId { site, number }, message });
        }
        true
    }

    pub fn on_answer(&mut self, from: StationId, facts: Facts) {
        self.answers.insert(from.number, facts);
    }

    pub fn show_a_close(&self) -> bool {
        self.answers.values().any(|facts| facts.end != End::Open)
    }

    /// A crew serves on with any one station that lacks the close. So all of these must have it, unless one says that the
    /// operator has already seen that.
    pub fn prove_a_close(&self, mut stations: impl Iterator<Item = u32>) -> bool {
        let has_close = |number: u32| self.answers.get(&number).is_some_and(|facts| facts.end != End::Open);
        self.answers.values().any(|facts| facts.end == End::Discarded)
            || (self.show_a_close() && stations.all(has_close))
    }

    /// The newest epoch that the session has owned or given up, or zero if it has owned none. An owner is recorded at
    /// every station. So all of these must have answered, and one must have its record from the founding or from a source,
    /// and not only from what hosts' disks hold.
    pub fn epoch(&self, stations: impl Iterator<Item = u32>) -> Option<u64> {
        let answers: Vec<_> = stations.map(|it| self.answers.get(&it)).collect::<Option<_>>()?;
        let newest = answers.iter().map(|facts| facts.owner.map_or(0, |it| it.epoch)).max();
        newest.filter(|_| answers.iter().any(|facts| facts.last_rejected.is_some()))
    }
}
