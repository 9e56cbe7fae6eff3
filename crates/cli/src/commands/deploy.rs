//! `statite deploy`: put an app on a running cluster.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use miette::{IntoDiagnostic, Result, WrapErr, miette};
use serde_json::json;
use statite_admin::OperatorError;
use statite_membrane::Bundle;

use crate::cluster_files::hosts_or_processes;
use crate::operator_args::OperatorArgs;
use crate::output::list;

/// Check an app and give it to every host that answers
///
/// An app is named by the hash of its module, manifest and assets. Sessions keep the version that
/// they were created with until they are upgraded, and a host that lacks one fetches it from the session's crew.
/// A host deletes an app that none of its sessions has used for a day.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  statite deploy my-app
  statite session create turbine-7 --site north --app $(statite deploy my-app --json | jq -r .app)")]
pub struct Args {
    /// The app's directory or its manifest. Its module must have been built
    #[arg(default_value = ".")]
    project: PathBuf,
    #[command(flatten)]
    operator: OperatorArgs,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let bundle = movable_bundle(&args.project)?;
    let mut operator = args.operator.connect()?;
    // This brings the operator's configuration up to date.
    operator.survey().into_diagnostic()?;
    let hosts = operator.cluster().file.book.processes();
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
    text += &format!("Start a session with:\n  statite session create NAME --site SITE --app {hash}");
    // A host has the app once all its processes do.
    let lacking: BTreeSet<_> =
        hosts.iter().filter(|it| holding.binary_search(it).is_err()).map(|it| it.host).collect();
    let holding: BTreeSet<_> = holding.iter().map(|it| it.host).filter(|it| !lacking.contains(it)).collect();
    let silent: BTreeSet<_> = silent.iter().map(|it| it.host).collect();
    let json = json!({ "name": name, "app": hash, "hosts": holding, "silent": silent, "refusals": refusals });
    args.operator.print(json, &text);
    Ok(ExitCode::SUCCESS)
}

/// Reads a project's bundle and checks that it can be moved. Hosts would reject it otherwise.
pub fn movable_bundle(project: &Path) -> Result<Bundle> {
    movable(Bundle::read_project(project).into_diagnostic()?)
}

pub fn movable(bundle: Bundle) -> Result<Bundle> {
    statite_membrane::admit(&bundle).into_diagnostic().wrap_err("this app cannot be moved between hosts")?;
    Ok(bundle)
}
