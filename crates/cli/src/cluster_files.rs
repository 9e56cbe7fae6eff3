//! Reads a cluster's configuration, key and credential files.

use std::path::Path;
use std::time::SystemTime;

use miette::{Result, ensure, miette};
use statite_client::{Cluster, ClusterKey, Credential, read_secret};
use statite_protocol::{SiteId, SiteName};
use statite_sky::Sky;

use crate::output::list;

pub const CLUSTER_FILE: &str = "cluster.toml";
pub const KEY_FILE: &str = "cluster.key";
pub const CREDENTIAL_FILE: &str = "operator.credential";

pub fn load_cluster(path: &Path) -> Result<Cluster> {
    Cluster::load(path)
        .map_err(|error| miette!(help = "name the file with --cluster or STATITE_CLUSTER", "{error}"))
}

pub fn read_key(path: &Path) -> Result<ClusterKey> {
    read_secret(path)
        .map_err(|error| miette!(help = "name the cluster's key with --key or STATITE_KEY", "{error}"))
}

/// The key at `path`, or else the one beside the cluster file. The cluster must trust it.
pub fn signing_key(cluster: &Cluster, cluster_path: &Path, path: Option<&Path>) -> Result<ClusterKey> {
    let path = path.map_or_else(|| cluster_path.with_file_name(KEY_FILE), Path::to_owned);
    let key = read_key(&path)?;
    ensure!(
        cluster.file.trust().authorities.contains(&key.authority()),
        "{} is not the key of the cluster in {}",
        path.display(),
        cluster_path.display()
    );
    Ok(key)
}

pub fn warn_of(sky: &Sky) {
    sky.warnings().iter().for_each(|warning| eprintln!("warning: {warning}"));
}

pub fn warn_if_stale(sky: &Sky) {
    sky.stale_elements(SystemTime::now()).inspect(|warning| eprintln!("warning: {warning}"));
}

pub fn read_credential(path: &Path) -> Result<Credential> {
    read_secret(path)
        .map_err(|error| miette!(help = "name the file with --credential or STATITE_CREDENTIAL", "{error}"))
}

/// The site that `--site` names. It may be left out if the sky has only one.
pub fn choose_site(sky: &Sky, name: Option<&str>) -> Result<(SiteId, SiteName)> {
    let site = match name {
        Some(name) => sky.site_named(name),
        None => (sky.site_count() == 1).then_some(SiteId(0)),
    };
    site.and_then(|site| Some((site, sky.stable_name(site)?))).ok_or_else(|| {
        let names = list(sky.sites().filter_map(|site| sky.site_name(site)));
        miette!("--site must name one of the cluster's sites: {names}")
    })
}

/// The word for the cluster's processes in messages: "hosts", unless each host has several.
pub fn hosts_or_processes(cluster: &Cluster) -> &'static str {
    if cluster.file.book.cells() == 1 { "hosts" } else { "processes" }
}
