//! The environment that processes and clients act on.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use statite_protocol::{Position, SessionId, Time};
use statite_simhost::Agenda;
use statite_sky::{HostId, SiteId, StationId};
use statite_transfer::donating::TransferId;

use crate::event::Event;
use crate::event::Payload;
use crate::network::Network;
use crate::recorder::Recorder;
use crate::setup::Setup;

/// The state that processes and clients share.
pub(crate) struct Environment<'a> {
    pub setup: &'a Setup,
    pub agenda: Agenda<Event>,
    pub network: Network<'a>,
    pub recorder: Recorder<'a>,
    pub random: fastrand::Rng,
    /// Each session's place in the setup's list.
    pub numbers: BTreeMap<SessionId, usize>,
    /// By session, the real contents of its log entries. The protocol sees zeros of a realistic length instead.
    pub recordings: Vec<BTreeMap<Position, Bytes>>,
    pub payloads: BTreeMap<TransferId, Payload>,
    /// By site, the hosts in range and the light time to each.
    pub overhead: Vec<Vec<(HostId, Duration)>>,
    pub station_sites: BTreeMap<StationId, SiteId>,
    /// The transfer manager counts in instants. Only their differences matter.
    pub origin: Instant,
}

impl Environment<'_> {
    pub fn now(&self) -> Duration {
        self.agenda.now()
    }

    pub fn time(&self) -> Time {
        Time::at(self.now())
    }

    pub fn instant(&self) -> Instant {
        self.origin + self.now()
    }

    pub fn station_delay(&self, station: StationId, host: HostId) -> Option<Duration> {
        self.ground_delay(*self.station_sites.get(&station)?, host)
    }

    pub fn ground_delay(&self, site: SiteId, host: HostId) -> Option<Duration> {
        self.overhead[site.0 as usize].iter().find(|&&(other, _)| other == host).map(|&(_, delay)| delay)
    }
}
