//! Where hosts are dialled.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

use serde::{Deserialize, Serialize};
use statite_sky::{CellId, HostId, ProcessId, StationId};

/// Every host has two UDP ports, so that a base never queues in front of an input.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Plane {
    /// Inputs, outputs, log entries and votes.
    Live,
    /// Bases and bundles.
    Bulk,
}

/// The addresses at which others reach each host. They need not be the ones that it binds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AddressBook {
    /// They have no addresses, because they dial the hosts and nobody dials them.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub stations: BTreeSet<StationId>,
    /// Hosts listed one by one. An entry here overrides the rule.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub hosts: Vec<HostAddress>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rule: Option<AddressRule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostAddress {
    pub host: HostId,
    #[serde(default, skip_serializing_if = "CellId::is_first")]
    pub cell: CellId,
    pub live: SocketAddr,
    pub bulk: SocketAddr,
}

/// Host `n` is at the address `base + n`, for every `n` below `count`. Each further cell has
/// the next `count` addresses.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AddressRule {
    pub base: Ipv4Addr,
    pub count: u32,
    #[serde(default = "one", skip_serializing_if = "is_one")]
    pub cells: u16,
    pub live_port: u16,
    pub bulk_port: u16,
}

fn one() -> u16 {
    1
}

fn is_one(cells: &u16) -> bool {
    *cells == 1
}

impl AddressBook {
    pub fn listing(hosts: impl IntoIterator<Item = HostAddress>) -> Self {
        Self { hosts: hosts.into_iter().collect(), ..Self::default() }
    }

    pub fn following(rule: AddressRule) -> Self {
        Self { rule: Some(rule), ..Self::default() }
    }

    pub fn address(&self, process: impl Into<ProcessId>, plane: Plane) -> Option<SocketAddr> {
        let process = process.into();
        let listed = self.hosts.iter().find(|entry| entry.process() == process).copied();
        let entry = listed.or_else(|| self.rule?.entry(process))?;
        Some(match plane {
            Plane::Live => entry.live,
            Plane::Bulk => entry.bulk,
        })
    }

    /// The processes that the list or the rule puts at this live address.
    pub(crate) fn processes_at(&self, live: SocketAddr) -> Vec<ProcessId> {
        let ruled = self.rule.into_iter().flat_map(|rule| {
            let processes = (0..rule.count).flat_map(move |host| HostId(host).processes(rule.cells));
            processes.filter_map(move |it| rule.entry(it))
        });
        let plain = |it: SocketAddr| (it.ip().to_canonical(), it.port());
        let entries = self.hosts.iter().copied().chain(ruled);
        entries.filter(|it| plain(it.live) == plain(live)).map(|it| it.process()).collect()
    }

    /// An unspecified local address from which every host can be dialled.
    pub fn caller_address(&self) -> SocketAddr {
        if self.hosts.iter().any(|host| host.live.is_ipv6()) {
            (Ipv6Addr::UNSPECIFIED, 0).into()
        } else {
            (Ipv4Addr::UNSPECIFIED, 0).into()
        }
    }

    /// Describes the first process that is listed twice, or address that is used twice. The addresses of `revoked` hosts are
    /// free for their replacements.
    pub fn duplicate(&self, revoked: &BTreeSet<HostId>) -> Option<String> {
        let (mut listed, mut users) = (BTreeSet::new(), BTreeMap::new());
        if let Some(again) = self.hosts.iter().find(|it| !listed.insert(it.process())) {
            return Some(format!("host {} is listed twice", again.process().number()));
        }
        let mut ports = self.processes().into_iter().flat_map(|it| [(it, Plane::Live), (it, Plane::Bulk)]);
        ports.find_map(|(process, plane)| {
            let address = self.address(process, plane).filter(|_| !revoked.contains(&process.host))?;
            let first = users.insert((address.ip().to_canonical(), address.port()), process)?;
            Some(format!(
                "host {} uses {address}, which host {} has already; each needs two ports of its own",
                process.number(),
                first.number()
            ))
        })
    }

    /// Every host that has an address, in order.
    pub fn host_ids(&self) -> Vec<HostId> {
        let ruled = (0..self.rule.map_or(0, |rule| rule.count)).map(HostId);
        let mut hosts: Vec<_> = ruled.chain(self.hosts.iter().map(|entry| entry.host)).collect();
        hosts.sort_unstable();
        hosts.dedup();
        hosts
    }

    /// How many cells the cluster has.
    pub fn cells(&self) -> u16 {
        let listed = self.hosts.iter().map(|entry| entry.cell.0.saturating_add(1));
        listed.chain(self.rule.map(|rule| rule.cells)).fold(1, u16::max)
    }

    /// Every host's process in every cell, in order.
    pub fn processes(&self) -> Vec<ProcessId> {
        let cells = self.cells();
        self.host_ids().into_iter().flat_map(|host| host.processes(cells)).collect()
    }
}

impl HostAddress {
    pub fn process(&self) -> ProcessId {
        self.host.in_cell(self.cell)
    }
}

impl AddressRule {
    fn entry(self, process: ProcessId) -> Option<HostAddress> {
        let (ProcessId { host, cell }, index) = (process, process.index(self.count).try_into().ok()?);
        let ip = Ipv4Addr::from_bits(self.base.to_bits().checked_add(index)?);
        let (live, bulk) = ((ip, self.live_port).into(), (ip, self.bulk_port).into());
        (host.0 < self.count && cell.0 < self.cells).then_some(HostAddress { host, cell, live, bulk })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listed_host_overrides_the_rule_and_the_rule_ends_at_its_count() {
        let book: AddressBook = toml::from_str(
            r#"
            rule = { base = "127.1.0.0", count = 1600, live_port = 7000, bulk_port = 7001 }
            hosts = [{ host = 3, live = "10.0.0.1:1", bulk = "10.0.0.1:2" }]
            "#,
        )
        .unwrap();
        let address = |host, plane| book.address(HostId(host), plane).map(|address| address.to_string());
        assert_eq!(address(3, Plane::Bulk).unwrap(), "10.0.0.1:2");
        assert_eq!(address(1599, Plane::Live).unwrap(), "127.1.6.63:7000");
        assert_eq!(address(1600, Plane::Live), None);
        assert_eq!((book.host_ids().len(), book.cells()), (1600, 1));
    }

    #[test]
    fn each_cell_has_addresses_of_its_own() {
        let book: AddressBook = toml::from_str(
            r#"
        rule = { base = "127.1.0.0", count = 10, cells = 2, live_port = 7000, bulk_port = 7001 }
        hosts = [{ host = 3, cell = 2, live = "10.0.0.1:1", bulk = "10.0.0.1:2" }]
        "#,
        )
        .unwrap();
        let address = |text: &str| book.address(text.parse::<ProcessId>().unwrap(), Plane::Live);
        let found = ["3", "3.1", "3.2"].map(|process| address(process).unwrap().to_string());
        assert_eq!(found, ["127.1.0.3:7000", "127.1.0.13:7000", "10.0.0.1:1"]);
        assert_eq!((address("4.2"), book.cells()), (None, 3));
    }
}
