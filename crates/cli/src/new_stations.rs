//! Gives sites the stations that they lack.

use std::path::{Path, PathBuf};
use std::time::SystemTime;

use miette::{IntoDiagnostic, Result, miette};
use statite_cluster::{ClusterFile, read_secret, write_secret};
use statite_net::{ClusterKey, Credential, Identity, SiteName, StationId, Trust};

/// With two, a site is served while one is down.
pub const STATIONS_PER_SITE: u8 = 2;
/// Every recovery waits for all of a site's stations.
pub const MOST_STATIONS: i64 = 8;

/// The stations that would bring each site up to `wanted`. No number is used twice.
pub fn missing(
    file: &ClusterFile,
    sites: impl IntoIterator<Item = SiteName>,
    wanted: u8,
) -> Result<Vec<StationId>> {
    let mut missing = Vec::new();
    for site in sites {
        let used = file.book.stations.union(&file.revoked.stations).filter(|it| it.site == site);
        let mut number = used.last().map_or(0, |it| it.number);
        for _ in file.stations_at(site).count()..wanted.into() {
            number = number
                .checked_add(1)
                .ok_or_else(|| miette!("site {site} has used its last number for a station"))?;
            missing.push(StationId { site, number });
        }
    }
    Ok(missing)
}

/// Writes a station's credential into `directory`, and returns its path. One that an earlier attempt wrote may
/// be in use, so it is renewed unless it is revoked, and revoking either revokes both.
pub fn issue(
    station: StationId,
    key: &ClusterKey,
    trust: &Trust,
    expires: Option<SystemTime>,
    directory: &Path,
) -> Result<PathBuf> {
    let site = station.site.replace('%', "%25").replace('/', "%2F");
    let path = directory.join(format!("station-{site}-{}.credential", station.number));
    let identity = Identity::Station(station);
    let earlier = read_secret::<Credential>(&path)
        .ok()
        .filter(|it| it.identity() == identity && !trust.has_revoked(it.certificate()));
    let credential = earlier.map_or_else(|| key.issue(identity, expires), |it| key.renew(&it, expires));
    write_secret(&path, &credential).into_diagnostic()?;
    Ok(path)
}
