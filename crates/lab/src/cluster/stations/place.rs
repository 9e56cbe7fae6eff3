//! Which stations a run has, and where each of them runs. Machines that share cells compute the same answer.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::ops::Range;

use statite_emulator::{Terminal, TerminalId};
use statite_sky::{SiteId, Sky, StationId};
use statite_station::LinkSettings;

use crate::cluster::Testbed;
use crate::scenario::{ClientPath, Scenario, Stations};

/// A separate station has a socket for each headset. These are for headsets from outside the lab, and for sockets that
/// have just closed.
const SPARE_SOCKETS: u32 = 32;

#[derive(Clone, Debug)]
pub(crate) struct StationPlace {
    pub id: StationId,
    pub site: SiteId,
    pub machine: usize,
    /// Whether it is a process of its own.
    pub is_separate: bool,
    /// The emulator's terminals for its sockets, which all bind the address of the first.
    pub pool: Range<u32>,
    /// The terminal for its link to the site's other stations.
    pub link: TerminalId,
}

impl StationPlace {
    /// Appends the stations' terminals to `terminals`. `homes` has each session's machine. If that `cell` is a machine's
    /// own, the stations are only that cell's, at the sites of its sessions.
    ///
    /// A session can run in a station's process only if its machine's lab has one of the site's stations. So a site has
    /// more than `per_site` if that takes more. Separate stations are numbered first.
    pub fn all(
        scenario: &Scenario,
        sky: &Sky,
        (homes, cell): (&[usize], Option<usize>),
        terminals: &mut Vec<Terminal>,
    ) -> Vec<Self> {
        let (plans, per_site) = (scenario.session_plans(sky), scenario.stations.per_site as usize);
        let mut places = Vec::new();
        for site in sky.sites() {
            let sessions = (0..plans.len()).filter(|&number| {
                plans[number].site == site && cell.is_none_or(|machine| homes[number] == machine)
            });
            if cell.is_some() && sessions.clone().next().is_none() {
                continue;
            }
            let first = sessions.clone().next().map_or(0, |number| homes[number]);
            let is_inside =
                |&number: &usize| scenario.stations.path_of(number as u32) == ClientPath::InStation;
            let labs: BTreeSet<_> = sessions.clone().filter(is_inside).map(|number| homes[number]).collect();
            let separate = if scenario.has_separate_stations() { per_site } else { 0 };
            let count = per_site.max(separate + labs.len()).min(Stations::MOST_PER_SITE as usize);
            let mut machines = vec![first; separate];
            machines.extend(labs);
            machines.resize(count, first);

            let headsets = SPARE_SOCKETS + sessions.map(|number| plans[number].load.clients).sum::<u32>();
            for (index, machine) in machines.into_iter().enumerate() {
                let name = sky.stable_name(site).expect("the sky has listed the site");
                let (id, is_separate) =
                    (StationId { site: name, number: index as u32 + 1 }, index < separate);
                let start = terminals.len() as u32;
                let end = start + u32::from(scenario.hosts.cells) + if is_separate { headsets } else { 0 };
                terminals.resize(end as usize + 1, Terminal { site: Some(site), machine });
                places.push(Self { id, site, machine, is_separate, pool: start..end, link: TerminalId(end) });
            }
        }
        places
    }

    pub fn terminals(&self) -> impl Iterator<Item = TerminalId> + use<> {
        self.pool.clone().map(TerminalId)
    }

    /// The addresses that stations would give each other bypass the emulator.
    pub(super) fn link_settings(&self, all: &[Self], testbed: &Testbed) -> LinkSettings {
        let addresses = testbed.emulator.addresses();
        let others = all.iter().filter(|it| it.site == self.site && it.id != self.id);
        LinkSettings {
            listen: Some(addresses.bind_terminal(self.link)),
            addresses: others.map(|it| (it.id.number, addresses.reach_terminal(it.link))).collect(),
        }
    }

    pub(super) fn bind(&self, testbed: &Testbed) -> SocketAddr {
        testbed.emulator.addresses().bind_terminal(TerminalId(self.pool.start))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn places(stations: &str, homes: [usize; 3]) -> Vec<String> {
        let text = format!(
            "sky = {{ sites = ['a', 'b'], train = {{ hosts = 12 }} }}
             sessions = [{{ site = 'a', count = 3 }}]
             stations = {{ {stations} }}"
        );
        let scenario: Scenario = toml::from_str(&text).unwrap();
        let all =
            StationPlace::all(&scenario, &scenario.sky.build().unwrap(), (&homes, None), &mut Vec::new());
        let word = |it: &StationPlace| if it.is_separate { "beside" } else { "in" };
        all.iter().map(|it| format!("{} {} {}", it.id, word(it), it.machine)).collect()
    }

    #[test]
    fn every_lab_whose_load_needs_a_station_has_one() {
        assert_eq!(places("", [1, 1, 1]), ["a/1 in 1", "a/2 in 1", "b/1 in 0", "b/2 in 0"]);
        assert_eq!(places("", [0, 1, 2]), ["a/1 in 0", "a/2 in 1", "a/3 in 2", "b/1 in 0", "b/2 in 0"]);
        assert_eq!(places("plain_share = 1", [0, 1, 2]), ["a/1 in 0", "a/2 in 0", "b/1 in 0", "b/2 in 0"]);
        assert_eq!(
            places("separate = true, per_site = 1", [1; 3]),
            ["a/1 beside 1", "a/2 in 1", "b/1 beside 0"]
        );
        assert!(places("per_site = 0", [0, 1, 2]).is_empty());
    }
}
