//! `statite cluster add-stations`: for a new site, a cluster from before stations, or in place of a revoked one.
//!
//! A station is listed only once it runs. Otherwise recoveries and new sessions would wait until somebody had started it.

use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;

use miette::{IntoDiagnostic, Result, ensure};
use serde_json::json;
use statite_admin::Operator;
use statite_cluster::{Cluster, ClusterFile};
use statite_sky::{FarHandovers, StationId};

use super::apply::{self, apply};
use super::change::{catch_up, connect};
use super::reopen::{Reopening, reopen, report};
use crate::cluster_files::{choose_site, signing_key};
use crate::exit;
use crate::lifetime::Lifetime;
use crate::new_stations::{self, MOST_STATIONS, STATIONS_PER_SITE};
use crate::operator_args::OperatorArgs;
use crate::output::list;

#[derive(clap::Args)]
#[command(after_help = "Examples:
  statite cluster add-stations
  statite cluster add-stations --disks-are-current
  statite cluster add-stations --site farm --stations 3 && statite cluster revoke station farm/2")]
#[group(id = "add-stations")]
pub struct Args {
    /// The only site that gets any [default: every site]
    #[arg(long, value_name = "NAME", conflicts_with = "disks_are_current")]
    site: Option<String>,
    /// How many stations a site is to have, with those that it has already
    #[arg(long, default_value_t = STATIONS_PER_SITE, value_name = "N", value_parser = clap::value_parser!(u8).range(1..=MOST_STATIONS))]
    stations: u8,
    /// The time after which their credentials expire, or `never`
    #[arg(long, default_value = "365d", value_name = "TIME")]
    expires: Lifetime,
    /// How long to wait for the new stations to be started
    #[arg(long, default_value = "2m", value_name = "TIME", value_parser = crate::lifetime::duration)]
    wait: Duration,
    // It reopens sessions that no station can vouch for. There is no gain to measure. It is off because only the operator
    // knows whether disks were put back. Give it after an upgrade from a build without stations. See journal/stations.md.
    /// Also reopen the sessions that their stations cannot vouch for. This is your word that no host has been put back on
    /// an older disk, and that none of those sessions was closed by force or restored while its hosts were out of reach.
    /// Otherwise acknowledged inputs may be lost, or two copies may run
    #[arg(long)]
    disks_are_current: bool,
}

/// How long sessions that are still being recovered are waited for.
const REOPENING_TIME: Duration = Duration::from_secs(30);

pub fn run(out: &OperatorArgs, key_path: Option<&Path>, args: Args) -> Result<ExitCode> {
    let mut operator = connect(out)?;
    catch_up(&mut operator)?;
    let cluster @ Cluster { file, sky, .. } = operator.cluster();
    let key = signing_key(cluster, out.cluster_path(), key_path)?;
    let sites = match args.site {
        Some(name) => vec![choose_site(sky, Some(&name))?.1],
        None => sky.sites().filter_map(|site| sky.stable_name(site)).collect(),
    };
    let mut new = new_stations::missing(file, sites, args.stations)?;
    let mut reopening = args.disks_are_current.then(Reopening::default);
    reopening.iter_mut().try_for_each(|it| reopen(&mut operator, REOPENING_TIME, it))?;
    for &station in &new {
        let (expires, directory) = (args.expires.end(operator.time()), out.cluster_path().with_file_name(""));
        let path = new_stations::issue(station, &key, &operator.cluster().file.trust(), expires, &directory)?;
        let path = path.to_string_lossy();
        out.say(&format!(
            "Start station {station} with: statite station {}",
            shlex::try_quote(&path).into_diagnostic()?
        ));
    }

    let silent = operator.init_new_stations(&new, args.wait);
    new.retain(|station| silent.iter().all(|it| it.site != station.site));
    let advice = format!(
        "These do not answer, so their sites are left as they are: {}. Start them, and repeat the command",
        list(&silent)
    );
    let (adds_any, mut verdict) = (!new.is_empty(), exit::verdict(false));
    if silent.is_empty() {
        verdict = list_stations(out, key_path, &mut operator, &new)?;
    } else if adds_any {
        list_stations(out, key_path, &mut operator, &new)?;
        eprintln!("{advice}");
    } else {
        out.print(json!({ "silent_stations": silent }), &advice);
    }
    if adds_any {
        reopening.iter_mut().try_for_each(|it| reopen(&mut operator, REOPENING_TIME, it))?;
        operator.await_readiness(&new);
    }
    Ok(if reopening.is_none_or(|it| report(out, it)) { verdict } else { exit::verdict(false) })
}

fn list_stations(
    out: &OperatorArgs,
    key: Option<&Path>,
    operator: &mut Operator,
    new: &[StationId],
) -> Result<ExitCode> {
    // Another operator may have made a change during the wait.
    catch_up(operator)?;
    let mut file = ClusterFile::clone(&operator.cluster().file);
    if file.next_authority.is_some() {
        // Whoever holds the old key may have made changes. `authority retire` can list only those that the cluster file lacks.
        let own = ClusterFile::load(out.cluster_path()).into_diagnostic()?;
        ensure!(
            own.has_layout_of(&file),
            "no station was added, because a key is being replaced, and the hosts' layout is not the cluster \
             file's. Run `statite cluster authority retire` first, or `statite cluster pull` if you trust that change"
        );
        file.revoked = own.revoked;
    }
    let has_had_none = file.book.stations.is_empty() && file.revoked.stations.is_empty();
    if has_had_none && file.sky.far_handovers == FarHandovers::Plain {
        file.sky.far_handovers = FarHandovers::Forwarded;
    }
    file.book.stations.extend(new);
    let edited = tempfile::NamedTempFile::new().into_diagnostic()?;
    file.save(edited.path()).into_diagnostic()?;
    apply(out, key, apply::Args { file: Some(edited.path().into()), ..<_>::default() })
}
