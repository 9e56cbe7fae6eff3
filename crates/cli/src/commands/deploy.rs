//! `statite deploy`: put an app on a running cluster.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use miette::{IntoDiagnostic, Result, WrapErr, miette};
use serde_json::json;
use statite_admin::{AssetSource, OperatorError};
use statite_membrane::Bundle;

use crate::cluster_files::hosts_or_processes;
use crate::exit;
use crate::operator_args::OperatorArgs;
use crate::output::{list, printable};

/// Check an app and store it in the cluster
///
/// An app is named by the hash of its module, manifest and assets. Sixteen hosts keep it until it is removed, or all that
/// answer if there are fewer. The others get it when a session needs it. Sessions keep the version that they were created
/// with until they are upgraded.
#[derive(clap::Args)]
#[command(after_help = "Exits with 1 if only one host has the app. It is safe to repeat.

Examples:
  statite deploy my-app
  statite session create turbine-7 --site north --app $(statite deploy my-app --json | jq -r .app)")]
pub struct Args {
    /// The app's directory or its manifest. Its module must have been built
    #[arg(default_value = ".")]
    project: PathBuf,
    /// List the deployed apps instead
    #[arg(long, conflicts_with = "project")]
    list: bool,
    /// Remove this app instead. Each host deletes it once none of its sessions has used it for a day
    #[arg(long, value_name = "HASH", conflicts_with_all = ["project", "list"])]
    remove: Option<blake3::Hash>,
    #[command(flatten)]
    operator: OperatorArgs,
}

pub fn run(args: Args) -> Result<ExitCode> {
    match args.remove {
        Some(hash) => remove(&args.operator, hash),
        None if args.list => list_apps(&args.operator),
        None => deploy(&args),
    }
}

fn list_apps(out: &OperatorArgs) -> Result<ExitCode> {
    let mut operator = out.connect()?;
    operator.catch_up().into_diagnostic()?;
    let (mut text, mut json) = (String::from("NAME\tAPP\tCOPIES\n"), Vec::new());
    for ((name, hash), holders) in operator.deployed() {
        let hash = blake3::Hash::from(hash).to_string();
        text += &format!("{}\t{hash}\t{}\n", printable(&name), holders.len());
        json.push(json!({ "name": name, "app": hash, "copies": holders.len() }));
    }
    out.print(json.into(), &text);
    Ok(ExitCode::SUCCESS)
}

fn remove(out: &OperatorArgs, hash: blake3::Hash) -> Result<ExitCode> {
    let mut operator = out.connect()?;
    operator.catch_up().into_diagnostic()?;
    let silent = operator.undeploy(hash.into());
    let mut text = format!("{hash} is not deployed");
    if !silent.is_empty() {
        text +=
            &format!("\nThese did not answer, and keep any copy until you repeat this: {}", list(&silent));
    }
    out.print(
        json!({ "app": hash.to_string(), "silent": BTreeSet::from_iter(silent.iter().map(|it| it.host)) }),
        &text,
    );
    Ok(ExitCode::SUCCESS)
}

fn deploy(args: &Args) -> Result<ExitCode> {
    let bundle = movable_bundle(&args.project)?;
    let mut operator = args.operator.connect()?;
    operator.assets = AssetSource::Memory(bundle.loaded_parts());
    operator.catch_up().into_diagnostic()?;
    let (hosts, results): (Vec<_>, Vec<_>) = operator.deploy(bundle.bytes()).into_iter().unzip();
    let (mut holding, mut silent, mut refusals) = (Vec::new(), Vec::new(), Vec::new());
    for (&host, result) in hosts.iter().zip(results) {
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
    let all = operator.cluster().file.book.processes().len();
    let mut text = format!("{name} is on {} of {all} {what}\n", holding.len());
    let is_safe = holding.iter().any(|it| it.host != holding[0].host);
    if !is_safe {
        text += "It would be lost with that one host's disk. Repeat this when another answers\n";
    }
    if !silent.is_empty() {
        text += &format!("These did not answer, and will fetch it when they need it: {}\n", list(&silent));
    }
    refusals.iter().for_each(|refusal| text += &format!("{refusal}\n"));
    text += &format!("Start a session with:\n  statite session create NAME --site SITE --app {hash}");
    // A host has the app once all its processes do.
    let lacking: BTreeSet<_> =
        hosts.iter().filter(|it| holding.binary_search(it).is_err()).map(|it| it.host).collect();
    let holding: BTreeSet<_> = holding.iter().map(|it| it.host).filter(|it| !lacking.contains(it)).collect();
    let silent: BTreeSet<_> = silent.iter().map(|it| it.host).collect();
    let json = json!({ "name": name, "app": hash, "hosts": holding, "silent": silent, "refusals": refusals });
    args.operator.print(json, &text);
    Ok(exit::verdict(is_safe))
}

/// Reads a project's bundle and checks that it can be moved. Hosts would reject it otherwise.
pub fn movable_bundle(project: &Path) -> Result<Bundle> {
    movable(Bundle::read_project(project).into_diagnostic()?)
}

pub fn movable(bundle: Bundle) -> Result<Bundle> {
    statite_membrane::admit(&bundle).into_diagnostic().wrap_err("this app cannot be moved between hosts")?;
    Ok(bundle)
}
