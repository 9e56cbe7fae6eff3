//! Advice for a session that stays with its members while they fly on.

use std::time::Duration;

use crate::advice::{Advice, Situation};
use crate::geometry::Span;
use crate::ids::{SiteId, SkyTime};
use crate::placement::HORIZON;
use crate::sky::Sky;

impl Sky {
    /// This works out no timetable, which would cost more than all else that a parked session does.
    pub(crate) fn advise_parked(&self, situation: &Situation, site: SiteId, now: SkyTime) -> Advice {
        let t = self.timing.orbit_time(now);
        let passes = self.geometry.passes(site, Span::new(t, t + 1.0));
        let open = passes.iter().filter(|pass| pass.span().contains(t));
        Advice {
            crew: situation.members.clone(),
            in_range: open.map(|pass| (pass.host, self.timing.real(pass.set - t))).collect(),
            ..Advice::default()
        }
    }

    /// Placement sees no further than its horizon. So a session that wakes that long before any member goes out of reach
    /// has all the time to leave that it would have had.
    pub(crate) fn may_park_for(&self, situation: &Situation, now: SkyTime) -> Duration {
        let t = self.timing.orbit_time(now);
        let reach_end = |&host| {
            let reach = self.has_host(host).then(|| self.geometry.reach(host, t)).flatten();
            reach.filter(|reach| reach.contains(t)).map_or(t, |reach| reach.end)
        };
        let end = situation.members.iter().map(reach_end).fold(reach_end(&situation.source), f64::min);
        self.timing.real(end - HORIZON - self.timing.seed - self.timing.foresight - t)
    }
}
