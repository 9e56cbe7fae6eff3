//! A scenario's ground stations, and the path by which each session's clients reach the hosts.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{Kind, Role, Scenario, Target};

/// Every site's stations. Sessions that are in neither share run in a station's process.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Stations {
    /// How many stations each site has. A site with none serves nothing.
    pub per_site: u32,
    // Their cost can then be told from the lab's, and they can be killed by hand. It is off because the lab's load
    // needs a station in the lab's process, which would be one more. Turn it on to inject faults into stations of a
    // scenario that lists none. See journal/stations-in-the-lab.md.
    /// Each is a process of its own. They also are if any session uses WebSockets, or any fault is aimed at a station.
    pub separate: bool,
    /// The share of sessions with plain clients, which have connections of their own.
    pub plain_share: f64,
    /// The share of sessions whose clients are headsets on WebSockets, with the addresses of all of the site's separate
    /// stations.
    pub websocket_share: f64,
    /// Headsets are spread over their site's stations. Otherwise all try the first one first.
    pub spread: bool,
}

impl Default for Stations {
    fn default() -> Self {
        Self { per_site: 2, separate: false, plain_share: 0.0, websocket_share: 0.0, spread: true }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ClientPath {
    InStation,
    Plain,
    WebSocket,
}

impl Stations {
    pub const MOST_PER_SITE: u32 = 8;

    /// The path of the session with this number.
    pub(crate) fn path_of(&self, session: u32) -> ClientPath {
        let outside = (self.plain_share + self.websocket_share).min(1.0);
        match place_in_share(session, outside) {
            None if self.per_site > 0 => ClientPath::InStation,
            Some(place) if place_in_share(place, self.websocket_share / outside).is_some() => {
                ClientPath::WebSocket
            }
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
    /// If so, each client in the lab's stations needs a socket of its own.
    pub(crate) fn harms_one_clients_packets(&self) -> bool {
        let is_for_packets = |kind: Kind| kind.is_for_packets() || matches!(kind, Kind::ClientMove {});
        self.faults
            .iter()
            .any(|it| is_for_packets(it.kind) && matches!(it.target(), Target::Role(Role::Client)))
    }

    pub(crate) fn has_separate_stations(&self) -> bool {
        let is_wanted = self.stations.separate
            || self.stations.websocket_share > 0.0
            || self.faults.iter().any(|fault| fault.target().is_station());
        is_wanted && self.stations.per_site > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_path_gets_its_share() {
        for (plain_share, websocket_share, counts) in
            [(0.25, 0.1, [13, 5, 2]), (0.0, 1.0, [0, 0, 20]), (0.7, 0.3, [0, 14, 6])]
        {
            let stations = Stations { plain_share, websocket_share, ..Stations::default() };
            let count = |path| (0..20).filter(|&session| stations.path_of(session) == path).count();
            assert_eq!([ClientPath::InStation, ClientPath::Plain, ClientPath::WebSocket].map(count), counts);
        }
    }
}
