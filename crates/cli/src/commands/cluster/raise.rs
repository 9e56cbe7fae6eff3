//! `statite cluster raise`: ends an upgrade, by requiring a later version of the protocol of every host and station.

use std::path::Path;
use std::process::ExitCode;

use miette::{Result, bail, ensure};
use statite_admin::{Build, Operator, OperatorError};
use statite_cluster::spoken_versions;
use statite_net::{ProcessId, Rejection, StationId};
use statite_protocol::ProtocolVersion;

use super::change::Change;
use crate::exit;
use crate::operator_args::OperatorArgs;
use crate::output::list;

#[derive(clap::Args)]
pub struct Args {
    /// The version of the protocol. `statite --version` shows which ones a build speaks
    version: u16,
    // It raises the version although some processes cannot be asked. There is no gain to measure. It is off because those
    // may be too old, and are then shut out. Use it when they are dead. See journal/upgrading-a-running-cluster.md.
    /// Raise it although some hosts or stations do not answer. One that is too old cannot join until it is upgraded
    #[arg(long)]
    without_silent: bool,
}

/// The processes that are not known to speak a version.
#[derive(Default)]
struct Unready {
    outdated: Vec<String>,
    silent: Vec<String>,
    answering_hosts: Vec<ProcessId>,
}

pub fn run(out: &OperatorArgs, key: Option<&Path>, args: Args) -> Result<ExitCode> {
    let (version, spoken) = (ProtocolVersion(args.version), spoken_versions());
    ensure!(spoken.includes(version.0), "this build speaks protocol version {spoken}, and not {version}");
    let mut change = Change::begin_with_layout_kept(out, key)?;
    let current = change.current().protocol;
    ensure!(current <= version, "the cluster is at protocol version {current}, which cannot be lowered");

    let mut outcome = if current == version {
        change.repeat()
    } else {
        let Unready { outdated, silent, answering_hosts } = Unready::ask(&mut change.operator, version);
        ensure!(
            outdated.is_empty(),
            "nothing was changed, because these do not speak protocol version {version}: {}. Upgrade them first",
            list(outdated)
        );
        ensure!(
            silent.is_empty() || args.without_silent,
            "nothing was changed, because these do not answer, and may be too old: {}. Try again when they answer, or \
             give --without-silent",
            list(silent)
        );
        if let Err(few) = change.operator.check_majority(&change.operator.quorum(), &answering_hosts) {
            bail!("nothing was changed, because {few} answer. Try again when a majority answers");
        }
        change.is_saved_only_if_taken = true;
        change.amend(|file| file.protocol = version)?
    };
    outcome.require_majority(&change.operator);
    change.tell_stations_if_confirmed(&mut outcome);

    let (mut json, mut text) = (outcome.json(), outcome.text());
    json["protocol"] = version.0.into();
    if outcome.is_success() {
        text += &format!(
            "\nThe cluster is at protocol version {version}. Each session follows once its hosts and stations have heard"
        );
    }
    out.print(json, &text);
    Ok(exit::verdict(outcome.is_success()))
}

impl Unready {
    fn ask(operator: &mut Operator, version: ProtocolVersion) -> Self {
        let (cluster, mut unready) = (operator.cluster().clone(), Self::default());
        let mut hosts = cluster.file.book.processes();
        hosts.retain(|&it| cluster.file.is_usable(it));
        for (host, info) in hosts.iter().zip(operator.info_of(&hosts)) {
            unready.answering_hosts.extend(info.is_ok().then_some(host));
            unready.add(host.to_string(), info.map(|it| it.build), version);
        }
        let is_in_use = |it: &StationId| cluster.sky.site_named(&it.site).is_some();
        let stations = Vec::from_iter(cluster.file.stations().filter(is_in_use));
        for (station, info) in stations.iter().zip(operator.info_of_stations(&stations)) {
            unready.add(format!("station {station}"), info.map(|it| it.build), version);
        }
        unready
    }

    fn add(&mut self, process: String, build: Result<Build, OperatorError>, version: ProtocolVersion) {
        match build {
            Ok(build) if build.protocol.includes(version.0) => {}
            Ok(build) => self.outdated.push(format!("{process}, which runs {build}")),
            Err(OperatorError::Rejected {
                reason: Rejection::Version { .. } | Rejection::PeerOutdated { .. },
                ..
            }) => self.outdated.push(process),
            Err(_) => self.silent.push(process),
        }
    }
}
