//! The environment that processes, stations and clients act on.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use statite_protocol::{SessionId, Time};
use statite_sky::{HostId, SiteId, StationId};
use statite_transfer::donating::TransferId;

use crate::event::{Payload, Snapshot};
use crate::limping::Limp;
use crate::network::Network;
use crate::recordings::Recordings;
use crate::schedule::Schedule;
use crate::setup::Setup;

/// What every shard reads. It changes only between rounds.
pub(crate) struct Shared<'a> {
    pub setup: &'a Setup,
    pub network: Network<'a>,
    /// Each session's place in the setup's list.
    pub numbers: FxHashMap<SessionId, usize>,
    /// By session.
    pub recordings: Vec<Recordings>,
    pub payloads: BTreeMap<TransferId, Payload>,
    /// By site, the hosts in range and the light time to each.
    pub overhead: Vec<Vec<(HostId, Duration)>>,
    /// By host.
    pub is_down: Vec<bool>,
    /// Those that have begun, with the hosts that they hit.
    pub limps: Vec<(&'a Limp, Vec<HostId>)>,
    station_sites: FxHashMap<StationId, SiteId>,
    /// The transfer manager counts in instants. Only their differences matter.
    origin: Instant,
}

impl<'a> Shared<'a> {
    pub fn new(setup: &'a Setup) -> Self {
        Self {
            setup,
            network: Network::new(setup),
            numbers: FxHashMap::default(),
            recordings: setup.sessions.iter().map(|_| Recordings::default()).collect(),
            payloads: BTreeMap::new(),
            overhead: Vec::new(),
            is_down: vec![false; setup.sky.host_count() as usize],
            limps: Vec::new(),
            station_sites: (setup.sessions.iter())
                .flat_map(|it| setup.stations(it.site).map(|station| (station, it.site)))
                .collect(),
            origin: Instant::now(),
        }
    }

    /// It does nothing if the receiver has given up.
    pub fn set_cut(&mut self, id: TransferId, state: Snapshot, bytes: u64) {
        self.payloads.entry(id).and_modify(|payload| payload.cut = Some((state, bytes)));
    }

    pub fn station_delay(&self, station: StationId, host: HostId) -> Option<Duration> {
        self.ground_delay(self.site_of(station)?, host)
    }

    pub fn site_of(&self, station: StationId) -> Option<SiteId> {
        self.station_sites.get(&station).copied()
    }

    pub fn ground_delay(&self, site: SiteId, host: HostId) -> Option<Duration> {
        self.overhead[site.0 as usize].iter().find(|&&(other, _)| other == host).map(|&(_, delay)| delay)
    }
}

/// One shard's view of the run.
pub(crate) struct Environment<'a> {
    pub shared: &'a Shared<'a>,
    pub agenda: Schedule<'a>,
    pub random: &'a mut fastrand::Rng,
}

impl<'a> Deref for Environment<'a> {
    type Target = Shared<'a>;

    fn deref(&self) -> &Shared<'a> {
        self.shared
    }
}

impl Environment<'_> {
    pub fn now(&self) -> Duration {
        self.agenda.now
    }

    pub fn time(&self) -> Time {
        Time::at(self.now())
    }

    pub fn instant(&self) -> Instant {
        self.origin + self.now()
    }
}
