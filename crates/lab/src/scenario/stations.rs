//! A scenario's ground stations, and the path by which each session's clients reach the hosts.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::Scenario;

/// Every site's stations. Sessions that are in neither share run in a station's process, which notes their emissions
/// in passing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Stations {
    /// How many stations each site has. With none, every recovery from disks waits for an operator.
    pub per_site: u32,
    // Their cost can then be told from the lab's, and they can be killed by hand. It is off because the lab's load
    // needs a station in the lab's process, which would be one more. Turn it on to inject faults into stations of a
    // scenario that lists none. See journal/stations-in-the-lab.md.
    /// Each is a process of its own. They also are if any session uses WebSockets, or any fault is aimed at a station.
    pub separate: bool,
    /// The share of sessions with plain clients, whose emissions the source holds until a station has noted them.
    pub plain_share: f64,
}

impl Default for Stations {
    fn default() -> Self {
        Self { per_site: 2, separate: false, plain_share: 0.0 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ClientPath {
    InStation,
    Plain,
}

impl Stations {
    pub const MOST_PER_SITE: u32 = 8;

    /// The path of the session with this number.
    pub(crate) fn path_of(&self, session: u32) -> ClientPath {
        match place_in_share(session, self.plain_share) {
            None if self.per_site > 0 => ClientPath::InStation,
            _ => ClientPath::Plain,
        }
    }
}

/// Picks a share of all numbers, evenly. If this one is picked, returns how many were before it.
fn place_in_share(number: u32, share: f64) -> Option<u32> {
    let picked_below = |number: u32| (f64::from(number) * share).round() as u32;
    Some(picked_below(number)).filter(|&before| picked_below(number + 1) > before)
}

impl Scenario {
    pub(crate) fn has_separate_stations(&self) -> bool {
        let is_wanted = self.stations.separate || self.faults.iter().any(|fault| fault.target().is_station());
        is_wanted && self.stations.per_site > 0
    }
}
