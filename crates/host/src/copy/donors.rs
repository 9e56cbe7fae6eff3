//! What the transfer manager sees of this host: copies to cut bases from, and the routes to other hosts.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use statite_cluster::Cluster;
use statite_membrane::{Image, Lines};
use statite_protocol::{HostId, SessionId};
use statite_sky::{Link, Route};
use statite_transfer::{Base, Donor};

use super::{Cutter, MemoryBudget};

pub(crate) struct Donors {
    pub(super) cutters: Mutex<HashMap<SessionId, Cutter>>,
    id: HostId,
    cluster: Cluster,
    memory: Arc<MemoryBudget>,
}

impl Donors {
    pub fn new(id: HostId, cluster: Cluster, memory: Arc<MemoryBudget>) -> Self {
        Self { cutters: Mutex::default(), id, cluster, memory }
    }

    fn cutter(&self, session: SessionId) -> Result<Cutter, &'static str> {
        self.cutters.lock().get(&session).cloned().ok_or("it has no live copy of the session")
    }
}

impl Donor for Donors {
    fn cut(&self, session: SessionId) -> Result<Base, String> {
        self.cutter(session)?.cut()
    }

    fn cut_again(&self, session: SessionId, earlier: Image) -> Result<(Base, Lines), String> {
        self.cutter(session)?.cut_again(earlier)
    }

    fn size(&self, session: SessionId) -> u64 {
        self.cutter(session).map_or(0, |cutter| cutter.size())
    }

    fn spare_memory(&self) -> u64 {
        self.memory.room_for_cuts()
    }

    fn route(&self, to: HostId) -> Option<Route> {
        self.cluster.newest().sky.route(self.id, to, self.cluster.sky_time(Instant::now()))
    }

    fn marked_routes(&self, to: HostId) -> usize {
        self.cluster.newest().sky.marked_routes(self.id, to, self.cluster.sky_time(Instant::now()))
    }

    fn parallel_links(&self, to: HostId) -> Vec<Link> {
        self.cluster.newest().sky.parallel_links(self.id, to, self.cluster.sky_time(Instant::now()))
    }
}
