//! `statite deploy`: put an app on a running cluster.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use miette::{IntoDiagnostic, Result, WrapErr, miette};
use serde_json::json;
use statite_admin::{AssetSource, Operator, OperatorError};
use statite_client::ProcessId;
use statite_membrane::Bundle;
use statite_protocol::HostId;

use crate::cluster_files::{choose_site, hosts_or_processes};
use crate::exit;
use crate::operator_args::OperatorArgs;
use crate::output::list;

/// Hosts that rise later than this are not waited for.
const LONGEST_FORECAST: Duration = Duration::from_secs(600);

/// Check an app and give it to every host that answers
///
/// An app is named by the hash of its module, manifest and assets. Sessions keep the version that
/// they were created with until they are upgraded, and a host that lacks one fetches it from the session's crew.
/// Hosts compile a large app at once, in the background. A host deletes an app that none of its sessions has used for a day.
#[derive(clap::Args)]
#[command(
    after_help = "With --wait, it exits with 1 unless the hosts are ready in time. It is safe to repeat.

Examples:
  statite deploy my-app
  statite deploy my-app --wait 2m --site north
  statite session create turbine-7 --site north --app $(statite deploy my-app --json | jq -r .app)"
)]
pub struct Args {
    /// The app's directory or its manifest. Its module must have been built
    #[arg(default_value = ".")]
    project: PathBuf,
    /// Wait for up to this long until the hosts that took the app have compiled it
    #[arg(long, value_parser = crate::lifetime::duration, value_name = "TIME")]
    wait: Option<Duration>,
    /// Wait only for the hosts that are in range of this site, or will be when the wait is over
    #[arg(long, requires = "wait")]
    site: Option<String>,
    #[command(flatten)]
    operator: OperatorArgs,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let bundle = movable_bundle(&args.project)?;
    let mut operator = args.operator.connect()?;
    // This brings the operator's configuration up to date.
    operator.survey().into_diagnostic()?;
    let awaited = awaited_hosts(&args, &operator)?;
    let hosts = operator.cluster().file.book.processes();
    operator.assets = AssetSource::Memory(bundle.loaded_parts());
    let (mut holding, mut silent, mut refusals) = (Vec::new(), Vec::new(), Vec::new());
    for (&host, result) in hosts.iter().zip(operator.upload(&hosts, bundle.bytes())) {
        match result {
            Ok(()) => holding.push(host),
            Err(OperatorError::Unreachable(_)) => silent.push(host),
            Err(refusal) => refusals.push(refusal.to_string()),
        }
    }
    if holding.is_empty() {
        return Err(miette!(
            "{}",
            refusals.pop().unwrap_or_else(|| OperatorError::NoHostAnswers.to_string())
        ));
    }

    let (name, hash) = (&bundle.manifest().name, blake3::Hash::from(bundle.hash()).to_string());
    let what = hosts_or_processes(operator.cluster());
    let mut text = format!("{name} is on {} of {} {what}\n", holding.len(), hosts.len());
    if !silent.is_empty() {
        text += &format!("These did not answer, and will fetch it when they need it: {}\n", list(&silent));
    }
    refusals.iter().for_each(|refusal| text += &format!("{refusal}\n"));
    let unready = args.wait.map(|time| {
        let asked = Vec::from_iter(holding.iter().copied().filter(|it| awaited.contains(&it.host)));
        wait_until_ready(&mut operator, &asked, &bundle, time)
    });
    match &unready {
        Some(reasons) if reasons.is_empty() => text += "It is compiled, and ready to run\n",
        _ => unready.iter().flatten().for_each(|reason| text += &format!("Not ready: {reason}\n")),
    }
    let ready = unready.as_ref().map(Vec::is_empty);
    text += &format!("Start a session with:\n  statite session create NAME --site SITE --app {hash}");
    // A host has the app once all its processes do.
    let lacking: BTreeSet<_> =
        hosts.iter().filter(|it| holding.binary_search(it).is_err()).map(|it| it.host).collect();
    let holding: BTreeSet<_> = holding.iter().map(|it| it.host).filter(|it| !lacking.contains(it)).collect();
    let silent: BTreeSet<_> = silent.iter().map(|it| it.host).collect();
    let json = json!({ "name": name, "app": hash, "hosts": holding, "silent": silent, "refusals": refusals,
        "ready": ready, "unready": unready });
    args.operator.print(json, &text);
    Ok(exit::verdict(ready != Some(false)))
}

fn awaited_hosts(args: &Args, operator: &Operator) -> Result<BTreeSet<HostId>> {
    let (sky, now) = (&operator.cluster().sky, operator.cluster().sky_time(Instant::now()));
    let (Some(name), Some(wait)) = (&args.site, args.wait) else { return Ok(sky.hosts().collect()) };
    let (site, _) = choose_site(sky, Some(name))?;
    Ok(sky.windows(site, now, now + wait.min(LONGEST_FORECAST)).iter().map(|window| window.host).collect())
}

/// Returns what is wrong at the end, if anything.
fn wait_until_ready(
    operator: &mut Operator,
    hosts: &[ProcessId],
    bundle: &Bundle,
    time: Duration,
) -> Vec<String> {
    if hosts.is_empty() {
        return vec!["no host in range of the site has taken the app".into()];
    }
    let explain = |(host, error): (ProcessId, Option<OperatorError>)| {
        error.map_or_else(|| format!("{host} is still compiling it"), |error| error.to_string())
    };
    operator.await_compilation(hosts, bundle.hash(), time).into_iter().map(explain).collect()
}

/// Reads a project's bundle and checks that it can be moved. Hosts would reject it otherwise.
pub fn movable_bundle(project: &Path) -> Result<Bundle> {
    movable(Bundle::read_project(project).into_diagnostic()?)
}

pub fn movable(bundle: Bundle) -> Result<Bundle> {
    statite_membrane::admit(&bundle).into_diagnostic().wrap_err("this app cannot be moved between hosts")?;
    Ok(bundle)
}
