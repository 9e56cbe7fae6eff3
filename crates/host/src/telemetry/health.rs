//! Whether a host is fit to serve.

use std::time::SystemTime;

use statite_net::Invalid;
use statite_protocol::wire::HostStatus;
use statite_protocol::{HungDisk, SiteName};
use statite_store::Damage;

/// What only the live thread knows.
pub(crate) struct LiveStats {
    pub status: HostStatus,
    /// Either disk.
    pub disk_failing: bool,
    pub base_disk_failing: bool,
    pub hung_disk: Option<HungDisk>,
    pub damage: Damage,
    pub connections: usize,
    /// The version of the cluster's configuration.
    pub version: u64,
    pub credential_expires: Option<SystemTime>,
    pub elements_epoch: Option<SystemTime>,
    pub credential_problem: Option<Invalid>,
    /// What this host must be given before it can rejoin the others.
    pub configuration_need: Option<&'static str>,
    /// The site of a session held here, if the cluster file lacks it.
    pub unknown_site: Option<SiteName>,
}

/// What is wrong with this host, if anything is.
pub(crate) fn health_problem(live_stats: Option<&LiveStats>) -> Option<String> {
    match live_stats {
        None => Some("the live thread does not answer".into()),
        Some(live_stats) if live_stats.base_disk_failing => Some("the bases' disk is full or failing".into()),
        Some(live_stats) if live_stats.disk_failing => Some("the log's disk is full or failing".into()),
        Some(LiveStats { hung_disk: Some(HungDisk::Log), .. }) => Some("the log's disk hangs".into()),
        Some(LiveStats { hung_disk: Some(HungDisk::Bases), .. }) => Some("the bases' disk hangs".into()),
        Some(live_stats) if !live_stats.damage.is_healed() => {
            Some("the log is damaged, and has not healed yet".into())
        }
        Some(LiveStats { credential_problem: Some(problem), .. }) => {
            Some(format!("this host's credential {problem}"))
        }
        Some(LiveStats { configuration_need: Some(need), .. }) => Some((*need).into()),
        Some(live_stats) if live_stats.status.draining => Some("draining".into()),
        Some(live_stats) => live_stats.unknown_site.map(unknown_site),
    }
}

pub(crate) fn unknown_site(site: SiteName) -> String {
    format!(
        "a session's site {site:?} is not in this host's cluster file, so it is kept here but cannot be \
         served; add the site with `statite cluster apply`"
    )
}
