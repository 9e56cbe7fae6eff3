//! A fault with its target resolved, as the first machine sends it to the others.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use statite_protocol::{HostId, SessionId};
use statite_sky::{ProcessId, SiteId, StationId};

use crate::scenario::{DiskAfterKill, Fault, Kind};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Aim {
    /// The session whose roles were meant.
    pub session: Option<SessionId>,
    pub source: Option<ProcessId>,
    pub victim: Victim,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Victim {
    Hosts(BTreeSet<ProcessId>),
    /// The first client of the session with this number.
    Client(usize),
    Stations(SiteId, BTreeSet<StationId>),
    Sink,
    SiteLink(SiteId),
}

impl Victim {
    pub fn has_station(&self, station: StationId) -> bool {
        matches!(self, Self::Stations(_, stations) if stations.contains(&station))
    }

    /// The hosts that these processes belong to.
    pub fn hosts(&self) -> Vec<HostId> {
        let Self::Hosts(processes) = self else { return Vec::new() };
        processes.iter().map(|process| process.host).collect::<BTreeSet<_>>().into_iter().collect()
    }
}

/// A fault whose target has been resolved. Each machine of a fleet applies the part that concerns its own processes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ResolvedFault {
    pub number: usize,
    pub fault: Fault,
    pub aim: Aim,
    pub seed: u64,
}

impl ResolvedFault {
    /// The remainder of the fault, for a machine that learns of it `elapsed` late. `None` if it is over.
    pub fn rest_after(&self, elapsed: Duration) -> Option<Self> {
        let mut rest = self.clone();
        if let Some(lasts) = &mut rest.fault.lasts {
            *lasts = lasts.checked_sub(elapsed)?;
        }
        // An older disk has to be copied while the host runs, and this machine's hosts were down.
        if let Kind::Kill { disk: disk @ DiskAfterKill::Older } = &mut rest.fault.kind {
            *disk = DiskAfterKill::Kept;
        }
        Some(rest)
    }
}
