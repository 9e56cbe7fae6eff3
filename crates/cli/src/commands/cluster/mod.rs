//! `statite cluster`: see and change the configuration of a running cluster.

mod add_stations;
mod apply;
mod authority;
mod change;
mod difference;
mod layout_change;
mod raise;
mod reopen;
pub(super) mod revoke;
pub mod versions;

use std::path::PathBuf;
use std::process::ExitCode;

use miette::{IntoDiagnostic, Result, ensure, miette};
use serde_json::json;

pub use self::change::by_urgency;
use self::versions::Versions;
use crate::cluster_files::load_cluster;
use crate::operator_args::OperatorArgs;
use crate::output::{count, list};

/// See and change the configuration of a running cluster: hosts, cells, sites, orbits and credentials
#[derive(clap::Args)]
#[command(after_help = "Examples:
  statite cluster show
  $EDITOR cluster.toml && statite cluster diff && statite cluster apply
  statite cluster revoke client turbine-7 2")]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    /// The cluster's key, which signs changes [default: cluster.key beside the cluster file]
    #[arg(long, global = true, env = "STATITE_KEY", value_name = "FILE")]
    key: Option<PathBuf>,
    #[command(flatten)]
    operator: OperatorArgs,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show the configuration in force, and each host's version of it, build and credential
    Show,
    /// Replace the cluster file with the newest version that any host has
    Pull {
        // It goes back to the hosts' version. There is no gain to measure. It is off because edits that were
        // never applied are lost. Use it when they are not wanted. See journal/configuration.md.
        /// Replace it even if that discards edits
        #[arg(long)]
        force: bool,
    },
    /// Show what `apply` would change, and why it would refuse. Exits with 1 if it would refuse
    Diff {
        /// The edited file [default: the cluster file]
        file: Option<PathBuf>,
    },
    /// Sign an edited cluster file as the next version, and give it to the hosts
    Apply(apply::Args),
    /// Write credentials for the stations that sites lack, wait until those run, and add them. Exits with 1 if one does not run
    AddStations(add_stations::Args),
    /// End an upgrade: require a later version of the protocol. No host or station can go back afterwards
    Raise(raise::Args),
    /// Permanently revoke a client, a host, a station or a credential
    #[command(subcommand)]
    Revoke(revoke::Target),
    /// Replace the cluster's key
    #[command(subcommand)]
    Authority(authority::Step),
}

pub fn run(Args { action, key, operator: out }: Args) -> Result<ExitCode> {
    let key = key.as_deref();
    match action {
        Action::Show => show(&out),
        Action::Pull { force } => pull(&out, force),
        Action::Diff { file } => apply::diff(&out, file.as_deref()),
        Action::Apply(args) => apply::apply(&out, key, args),
        Action::AddStations(args) => add_stations::run(&out, key, args),
        Action::Raise(args) => raise::run(&out, key, args),
        Action::Revoke(target) => revoke::run(&out, key, target),
        Action::Authority(step) => authority::run(&out, key, step),
    }
}

fn show(out: &OperatorArgs) -> Result<ExitCode> {
    let mut operator = change::connect(out)?;
    change::catch_up(&mut operator)?;
    let processes = operator.cluster().file.book.processes();
    let versions = Versions::ask(&mut operator, &processes);
    let (file, sky) = (&operator.cluster().file, &operator.cluster().sky);
    let sites: Vec<_> = sky.sites().filter_map(|site| sky.site_name(site)).collect();
    let authorities: Vec<_> =
        file.trust().authorities.iter().map(|it| it.fingerprint().to_string()).collect();
    let revoked = &file.revoked;
    let services = file.services.iter().map(|(name, it)| format!("Service\t{name}, at {}\n", it.address()));
    let services = String::from_iter(services);
    let text = format!(
        "Version\t{}\nProtocol\t{}\nHosts\t{}, in {}\nSites\t{}\n{services}Authority\t{}\nRevoked\t{}, {}, {}\n\n{}\n{}",
        file.version,
        file.protocol,
        file.book.host_ids().len(),
        count(file.book.cells().into(), "cell"),
        list(&sites),
        list(&authorities),
        count(revoked.hosts.len() as u64, "host"),
        count(revoked.credentials.len() as u64, "credential"),
        count(revoked.clients.len() as u64, "client"),
        versions.table(),
        versions.summary(),
    );
    let json = json!({
        "version": file.version, "protocol": file.protocol, "cells": file.book.cells(), "sites": sites, "authorities": authorities,
        "revoked": revoked, "services": file.services, "hosts": versions.rows,
    });
    out.print(json, &text);
    Ok(ExitCode::SUCCESS)
}

fn pull(out: &OperatorArgs, force: bool) -> Result<ExitCode> {
    let (path, mut operator) = (out.cluster_path(), change::connect(out)?);
    let local = load_cluster(path)?.configuration;
    let has_edits = local.stamp.is_unsigned && local.stamp.is_versioned();
    ensure!(force || !has_edits, "{} has edits that are not applied; --force discards them", path.display());
    operator.survey().into_diagnostic()?;
    change::catch_up(&mut operator)?;
    let newest = operator.cluster().configuration.clone();
    let signed = newest.offer().into_iter().next().filter(|_| !newest.stamp.is_unsigned);
    let signed = signed.ok_or_else(|| miette!("no host has a signed version that is as new as this file"))?;
    ensure!(
        newest.is_in_one_version(),
        "rival versions are in force, and no one file has all of their keys and revocations; run `statite cluster \
         apply` to sign one that does, or finish replacing the key"
    );
    signed.save(path, &local.file).into_diagnostic()?;
    let version = newest.stamp.version;
    out.print(json!({ "version": version }), &format!("{} is at version {version}", path.display()));
    Ok(ExitCode::SUCCESS)
}
