//! A cluster's revocations, which are permanent.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use statite_net::{Fingerprint, Grant, HostId, StationId};

/// These lists only grow, so versions of them can be merged in any order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Revoked {
    pub hosts: BTreeSet<HostId>,
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub stations: BTreeSet<StationId>,
    /// Of hosts, operators or clients, by their keys.
    pub credentials: BTreeSet<Fingerprint>,
    /// These clients are refused whichever token they hold.
    pub clients: BTreeSet<RevokedClient>,
    pub authorities: BTreeSet<Fingerprint>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RevokedClient {
    #[serde(with = "hexadecimal")]
    pub session: [u8; 16],
    pub client: u32,
}

impl Revoked {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn has_client(&self, Grant { session, client, .. }: Grant) -> bool {
        self.clients.contains(&RevokedClient { session, client })
    }

    /// Returns whether that added anything.
    pub fn extend(&mut self, other: &Self) -> bool {
        let before = self.len();
        self.hosts.extend(&other.hosts);
        self.stations.extend(&other.stations);
        self.credentials.extend(&other.credentials);
        self.clients.extend(&other.clients);
        self.authorities.extend(&other.authorities);
        self.len() > before
    }

    fn len(&self) -> usize {
        self.hosts.len()
            + self.stations.len()
            + self.credentials.len()
            + self.clients.len()
            + self.authorities.len()
    }
}

mod hexadecimal {
    use serde::{Deserialize, Deserializer, Serializer, de};

    pub fn serialize<S: Serializer>(id: &[u8; 16], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&format_args!("{:032x}", u128::from_be_bytes(*id)))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<[u8; 16], D::Error> {
        let text = String::deserialize(deserializer)?;
        let id = u128::from_str_radix(&text, 16).ok().filter(|_| text.len() == 32);
        id.map(u128::to_be_bytes).ok_or_else(|| de::Error::custom("a session's id has 32 hexadecimal digits"))
    }
}
