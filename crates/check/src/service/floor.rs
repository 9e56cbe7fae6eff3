//! The latency floor: the light time from the site to the source and back, plus that to the nearest other voter and
//! back.

use std::time::Duration;

use statite_protocol::{HostId, SiteId, Term};
use statite_sky::{Sky, SkyTime};

/// The floor is cached for this long. Finding a route takes a search, and its delay changes only by microseconds
/// meanwhile.
const REFRESH: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Floor {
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

    /// The lowest floor that the crew allows. A learner that is nearer than any voter lowers it. While no other member
    /// is known, it is only the round trip to the ground.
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
