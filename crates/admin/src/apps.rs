//! Using an app that hosts already have, without reading or sending its code.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use statite_protocol::{BundleHash, HostId};
use statite_sky::ProcessId;

use super::{Call, Operator, OperatorError, Reply, done};

#[derive(Clone, Debug)]
pub enum App {
    /// Encoded. Hosts that lack it are sent it.
    Bundle(Bytes),
    /// Hosts that lack it fetch it from each other.
    Deployed(BundleHash),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AppInfo {
    pub name: String,
    pub initial_memory: u64,
    /// Those of the cluster's services that it calls.
    pub services: Vec<String>,
}

impl App {
    pub fn hash(&self) -> BundleHash {
        match self {
            Self::Bundle(bytes) => blake3::hash(bytes).into(),
            Self::Deployed(hash) => *hash,
        }
    }
}

impl From<Bytes> for App {
    fn from(bundle: Bytes) -> Self {
        Self::Bundle(bundle)
    }
}

impl Operator {
    /// Asks each of `holders` in turn.
    pub fn app_info(&mut self, holders: &[ProcessId], hash: BundleHash) -> Result<AppInfo, OperatorError> {
        let mut error = OperatorError::NotDeployed(hash.into());
        for &host in holders {
            error = match self.call(host, &Call::AppInfo(hash)) {
                Ok(Reply::AppInfo(info)) => return Ok(info),
                Ok(_) => OperatorError::Garbled(host.host),
                Err(error) => error,
            };
        }
        Err(error)
    }

    /// Gets the app onto the disks of `hosts`. The results are in their order.
    pub(super) fn provide(&mut self, hosts: &[HostId], app: &App) -> Vec<Result<(), OperatorError>> {
        let bundle = match app {
            App::Bundle(bundle) => return self.upload(hosts, bundle),
            App::Deployed(hash) => *hash,
        };
        let replies = hosts.iter().zip(self.call_each(hosts, &Call::HasBundle(bundle)));
        let mut holders = Vec::from_iter(
            replies.filter(|(_, it)| matches!(it, Ok(Reply::HasBundle(true)))).map(|(&host, _)| host),
        );
        if holders.len() == hosts.len() {
            return hosts.iter().map(|_| Ok(())).collect();
        }
        if holders.is_empty() {
            holders.extend(self.holders_of(bundle).into_iter().map(|it| it.host));
            holders.dedup();
        }
        let replies = self.call_each(hosts, &Call::FetchApp { bundle, holders });
        hosts.iter().zip(replies).map(|(&host, reply)| done(host, reply)).collect()
    }
}
