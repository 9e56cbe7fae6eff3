//! Where hosts are dialled.

use std::net::{Ipv4Addr, SocketAddr};

use serde::{Deserialize, Serialize};
use statite_sky::HostId;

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
    pub live: SocketAddr,
    pub bulk: SocketAddr,
}

/// Host `n` is at the address `base + n`, for every `n` below `count`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AddressRule {
    pub base: Ipv4Addr,
    pub count: u32,
    pub live_port: u16,
    pub bulk_port: u16,
}

impl AddressBook {
    pub fn listing(hosts: impl IntoIterator<Item = HostAddress>) -> Self {
        Self { hosts: hosts.into_iter().collect(), rule: None }
    }

    pub fn following(rule: AddressRule) -> Self {
        Self { hosts: Vec::new(), rule: Some(rule) }
    }

    pub fn address(&self, host: HostId, plane: Plane) -> Option<SocketAddr> {
        let listed = self.hosts.iter().find(|entry| entry.host == host).copied();
        let entry = listed.or_else(|| self.rule?.entry(host))?;
        Some(match plane {
            Plane::Live => entry.live,
            Plane::Bulk => entry.bulk,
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
}

impl AddressRule {
    fn entry(self, host: HostId) -> Option<HostAddress> {
        let ip = Ipv4Addr::from_bits(self.base.to_bits().checked_add(host.0)?);
        let (live, bulk) = ((ip, self.live_port).into(), (ip, self.bulk_port).into());
        (host.0 < self.count).then_some(HostAddress { host, live, bulk })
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
        assert_eq!(book.host_ids().len(), 1600);
    }
}
