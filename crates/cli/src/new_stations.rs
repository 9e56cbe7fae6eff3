//! Gives sites the stations that they lack.

use std::path::{Path, PathBuf};
use std::time::SystemTime;

use miette::{IntoDiagnostic, Result, miette};
use statite_cluster::{ClusterFile, write_secret};
use statite_net::{ClusterKey, Identity, SiteName, StationId};

/// Either of two may note, so a site is served while one is down.
pub const STATIONS_PER_SITE: u8 = 2;
/// Every recovery waits for all of a site's stations.
pub const MOST_STATIONS: i64 = 8;

/// Lists new stations until each site has `wanted`, and returns them. No number is used twice.
pub fn list_missing(
    file: &mut ClusterFile,
    sites: impl IntoIterator<Item = SiteName>,
    wanted: u8,
) -> Result<Vec<StationId>> {
    let mut added = Vec::new();
    for site in sites {
        for _ in file.stations_at(site).count()..wanted.into() {
            let used = file.book.stations.union(&file.revoked.stations).filter(|it| it.site == site);
            let number = used.last().map_or(Some(1), |it| it.number.checked_add(1));
            let station = StationId {
                site,
                number: number
                    .ok_or_else(|| miette!("site {site} has used its last number for a station"))?,
            };
            file.book.stations.insert(station);
            added.push(station);
        }
    }
    Ok(added)
}

/// Writes a station's credential into `directory`, and returns its path.
pub fn issue(
    station: StationId,
    key: &ClusterKey,
    expires: Option<SystemTime>,
    directory: &Path,
) -> Result<PathBuf> {
    let site = station.site.replace('%', "%25").replace('/', "%2F");
    let path = directory.join(format!("station-{site}-{}.credential", station.number));
    write_secret(&path, &key.issue(Identity::Station(station), expires)).into_diagnostic()?;
    Ok(path)
}
