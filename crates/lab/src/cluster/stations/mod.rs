//! The sites' ground stations. Each runs in a lab's process, beside the load, or is a process of its own.

mod place;
mod process;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;

use statite_client::LocalStation;
use statite_sky::{SiteId, StationId};
use statite_station::{Settings, Station};

pub(crate) use self::place::StationPlace;
pub(crate) use self::process::StationProcess;
use super::{ClusterSpec, Testbed};
use crate::error::{Doing, Error};
use crate::scenario::ClientPath;

#[derive(Default)]
pub(crate) struct Ground {
    /// Of all machines.
    pub places: Vec<StationPlace>,
    /// Those on this machine.
    pub processes: Vec<StationProcess>,
    in_lab: Vec<(SiteId, Station)>,
}

/// How a headset can use a station.
pub enum StationAccess {
    /// It is in this process, and the caller may run a terminal at it.
    InLab(Arc<dyn LocalStation>),
    /// It is a process of its own, which listens here.
    At(SocketAddr),
}

impl Ground {
    /// Starts this machine's stations.
    pub fn start(
        places: Vec<StationPlace>,
        testbed: &Testbed,
        cluster_spec: &ClusterSpec,
    ) -> Result<Self, Error> {
        let (mut processes, mut in_lab) = (Vec::new(), Vec::new());
        for place in places.iter().filter(|place| place.machine == cluster_spec.fleet.place.this) {
            let StationPlace { id, site, .. } = *place;
            let directory = testbed.scratch.directory().join(format!("station-{}-{}", site.0, id.number));
            Station::init(&testbed.cluster, &testbed.key.station(id), &directory, true)
                .doing(format_args!("start station {id}"))?;
            let link = place.link_settings(&places, testbed);
            if place.is_separate {
                processes.push(StationProcess::launch(
                    place.clone(),
                    &directory,
                    &link,
                    testbed,
                    cluster_spec,
                )?);
            } else {
                let settings = Settings { directory, bind: Some(place.bind(testbed)), link };
                let station = Station::open(testbed.cluster.clone(), testbed.key.station(id), settings);
                in_lab.push((site, station.doing(format_args!("start station {id}"))?));
            }
        }
        Ok(Self { places, processes, in_lab })
    }

    /// The station in which a load thread runs its sessions of this site. Threads take the stations in turn, so that as
    /// few as possible share a station's lock.
    pub fn for_load_thread(&self, thread: usize, site: SiteId) -> Option<Arc<dyn LocalStation>> {
        let (_, station) = self.in_lab.iter().filter(|(at, _)| *at == site).cycle().nth(thread)?;
        Some(station.witness())
    }

    pub fn at(&self, site: SiteId) -> impl Iterator<Item = &StationPlace> {
        self.places.iter().filter(move |place| place.site == site)
    }

    /// The stations of which a session needs at least one.
    pub fn serving(&self, site: SiteId, path: ClientPath) -> BTreeSet<StationId> {
        let serves = |place: &&StationPlace| match path {
            ClientPath::InStation => !place.is_separate,
            ClientPath::WebSocket => place.is_separate,
            ClientPath::Plain => true,
        };
        self.at(site).filter(serves).map(|place| place.id).collect()
    }

    /// Of the site's separate stations, if they are on this machine.
    pub fn headset_addresses(&self, site: SiteId) -> Vec<SocketAddr> {
        self.processes.iter().filter(|it| it.place.site == site).map(|it| it.address).collect()
    }

    pub fn access(&self) -> impl Iterator<Item = (StationId, StationAccess)> {
        let in_lab = self.in_lab.iter().map(|(_, it)| (it.id(), StationAccess::InLab(it.witness())));
        self.processes.iter().map(|it| (it.place.id, StationAccess::At(it.address))).chain(in_lab)
    }

    /// Describes each station that has stopped, unless a fault killed it.
    pub fn failures(&self) -> impl Iterator<Item = String> {
        let ended = |it: &StationProcess| Some(format!("station {} ended: {}", it.place.id, it.crash()?));
        let stopped = |it: &Station| Some(format!("station {} stopped: {}", it.id(), it.take_failure()?));
        self.processes
            .iter()
            .filter_map(ended)
            .chain(self.in_lab.iter().filter_map(move |(_, it)| stopped(it)))
    }
}
