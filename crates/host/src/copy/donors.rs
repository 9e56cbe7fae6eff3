//! What the transfer manager sees of this host: copies to cut bases from, and the routes to other hosts.

use std::collections::HashMap;
use std::time::Instant;

use parking_lot::Mutex;
use statite_cluster::Cluster;
use statite_membrane::Image;
use statite_protocol::{HostId, SessionId};
use statite_sky::{Link, Route};
use statite_transfer::{Base, Donor};

use super::Cutter;

pub(crate) struct Donors {
    pub(super) cutters: Mutex<HashMap<SessionId, Cutter>>,
    id: HostId,
    cluster: Cluster,
}

impl Donors {
    pub fn new(id: HostId, cluster: Cluster) -> Self {
        Self { cutters: Mutex::default(), id, cluster }
    }
}

impl Donor for Donors {
    fn cut(&self, session: SessionId, spare: Option<Image>) -> Result<Base, String> {
        let cutter = self.cutters.lock().get(&session).cloned();
        cutter.ok_or("it has no live copy of the session")?.cut(spare)
    }

    fn size(&self, session: SessionId) -> u64 {
        let cutter = self.cutters.lock().get(&session).cloned();
        cutter.map_or(0, |cutter| cutter.size())
    }

    fn route(&self, to: HostId) -> Option<Route> {
        self.cluster.newest().sky.route(self.id, to, self.cluster.sky_time(Instant::now()))
    }

    fn parallel_links(&self, to: HostId) -> Vec<Link> {
        self.cluster.newest().sky.parallel_links(self.id, to, self.cluster.sky_time(Instant::now()))
    }
}
