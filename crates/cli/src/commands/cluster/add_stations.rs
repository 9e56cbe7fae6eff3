//! `statite cluster add-stations`: for a new site, a cluster from before stations, or in place of a revoked one.

use std::path::Path;
use std::process::ExitCode;

use miette::{IntoDiagnostic, Result};
use statite_cluster::{Cluster, ClusterFile};
use statite_sky::FarHandovers;

use super::apply::apply;
use super::change::{catch_up, connect};
use crate::cluster_files::{choose_site, signing_key};
use crate::lifetime::Lifetime;
use crate::new_stations::{self, MOST_STATIONS, STATIONS_PER_SITE};
use crate::operator_args::OperatorArgs;

#[derive(clap::Args)]
#[command(after_help = "Examples:
  statite cluster add-stations
  statite cluster revoke station farm/2 && statite cluster add-stations --site farm")]
#[group(id = "add-stations")]
pub struct Args {
    /// The only site that gets any [default: every site]
    #[arg(long, value_name = "NAME")]
    site: Option<String>,
    /// How many stations a site is to have, with those that it has already
    #[arg(long, default_value_t = STATIONS_PER_SITE, value_name = "N", value_parser = clap::value_parser!(u8).range(1..=MOST_STATIONS))]
    stations: u8,
    /// The time after which their credentials expire, or `never`
    #[arg(long, default_value = "365d", value_name = "TIME")]
    expires: Lifetime,
}

pub fn run(out: &OperatorArgs, key_path: Option<&Path>, args: Args) -> Result<ExitCode> {
    let mut operator = connect(out)?;
    catch_up(&mut operator)?;
    let cluster @ Cluster { file: old, sky, .. } = operator.cluster();
    let key = signing_key(cluster, out.cluster_path(), key_path)?;
    let sites = match args.site {
        Some(name) => vec![choose_site(sky, Some(&name))?.1],
        None => sky.sites().filter_map(|site| sky.stable_name(site)).collect(),
    };
    let mut file = ClusterFile::clone(old);
    // The credentials come first, so that no station is ever listed without one.
    for station in new_stations::list_missing(&mut file, sites, args.stations)? {
        let (expires, directory) = (args.expires.end(operator.time()), out.cluster_path().with_file_name(""));
        let path = new_stations::issue(station, &key, expires, &directory)?;
        out.say(&format!("Start station {station} with: statite station {}", path.display()));
    }
    let has_had_none = old.book.stations.is_empty() && old.revoked.stations.is_empty();
    if has_had_none && file.sky.far_handovers == FarHandovers::Plain {
        file.sky.far_handovers = FarHandovers::Forwarded;
    }
    let edited = tempfile::NamedTempFile::new().into_diagnostic()?;
    file.save(edited.path()).into_diagnostic()?;
    apply(out, key_path, Some(edited.path()), false, false)
}
