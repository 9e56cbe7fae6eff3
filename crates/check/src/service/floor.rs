//! The floor is light time: ground and back, plus the nearest other voter and back.

use std::time::Duration;

use statite_protocol::{HostId, SiteId, Term};
use statite_sky::{Sky, SkyTime};

/// Routes cost a search, and in this time they change by microseconds.
const REFRESH: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Floor {
    crew: (Term, Vec<HostId>),
    source: Option<HostId>,
    value: Duration,
    expires: SkyTime,
}

impl Floor {
    pub fn crew(&mut self, term: Term, hosts: &[HostId]) {
        if term >= self.crew.0 && hosts != self.crew.1 {
            self.crew = (term, hosts.to_vec());
            self.expires = SkyTime::ZERO;
        }
    }

    /// It is the least that the crew allows: a learner that is nearer than any voter lowers it, and
    /// while no other member is known it is the ground's share alone.
    pub fn at(&mut self, at: SkyTime, source: Option<HostId>, site: SiteId, sky: &Sky) -> Duration {
        if at >= self.expires || source != self.source {
            (self.source, self.expires) = (source, at + REFRESH);
            if let Some(source) = source
                && let Some(ground) = sky.ground_delay(source, site, at)
            {
                let others = self.crew.1.iter().filter(|&&host| host != source);
                let hop =
                    others.filter_map(|&host| sky.route(source, host, at)).map(|route| route.delay).min();
                self.value = 2 * (ground + hop.unwrap_or_default());
            }
        }
        self.value
    }
}
