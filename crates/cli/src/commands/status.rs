//! `statite status`: the cluster at a glance.

mod builds;
pub mod stations;

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::{Instant, SystemTime};

use miette::{IntoDiagnostic, Result};
use serde::Serialize;
use serde_json::json;
use statite_admin::{Build, CREW, OperatorError, SessionSurvey, Survey};
use statite_cluster::ClusterFile;
use statite_net::Rejection;
use statite_protocol::HostId;
use statite_protocol::wire::{HostStatus, Role, State, Wanted};
use statite_sky::{CellId, ProcessId, Sky, SkyTime};

use self::stations::Stations;
use super::cluster::versions::{BuildColumns, Versions};
use super::session::{condition, describe};
use crate::cluster_files::hosts_or_processes;
use crate::exit;
use crate::operator_args::OperatorArgs;
use crate::output::{list, mib};

/// Show every host and station, and whether every session is serving
#[derive(clap::Args)]
#[command(
    after_help = "Exits with 1 if an open session is not serving or has a stuck call to its service, or if silent hosts may hold one of which no station knows.

Examples:
  statite status
  statite status --all --cluster /etc/statite/cluster.toml
  statite status --json | jq '.hosts[] | select(.state == \"silent\")'"
)]
pub struct Args {
    /// Also list the hosts that hold nothing and are over no site
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    operator: OperatorArgs,
}

#[derive(Serialize)]
pub struct Row<'a> {
    pub host: HostId,
    cell: CellId,
    pub state: &'static str,
    in_range_of: Vec<&'a str>,
    pub source_of: usize,
    follower_of: usize,
    state_bytes: u64,
    pub disk_failing: bool,
    #[serde(flatten)]
    pub build: BuildColumns,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<String>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let mut operator = args.operator.connect()?;
    let mut survey = operator.survey().into_diagnostic()?;
    operator.add_records_and_gaps(&mut survey, Wanted::Open);
    let unheld: Vec<_> = survey.unheld().into_iter().filter(|it| !it.is_unstarted).collect();
    let versions = Versions::ask(&mut operator, &survey.answering_in(None));
    let stations = Stations::ask(&mut operator);
    let (sky, now) = (&operator.cluster().sky, operator.cluster().sky_time(Instant::now()));
    let rows = Row::all(sky, now, &survey, &versions);
    let mut open = survey.sessions();
    open.retain(|session| session.is_open());
    let unserved: Vec<_> = open.iter().filter(|session| session.state() != Some(&State::Serving)).collect();

    let mut text = String::from("HOST\tSTATE\tSOURCE OF\tFOLLOWS\tMEMORY\tIN RANGE OF\n");
    let shown: Vec<_> = rows.iter().filter(|row| args.all || !row.is_idle()).collect();
    for Row { host, cell, state, in_range_of, source_of, follower_of, state_bytes, .. } in &shown {
        text += &format!(
            "{}\t{state}\t{source_of}\t{follower_of}\t{}\t{}\n",
            host.in_cell(*cell),
            mib(*state_bytes),
            list(in_range_of)
        );
    }
    let what = hosts_or_processes(operator.cluster());
    text += &format!("\n{} of {} {what} answer", survey.answering().count(), rows.len());
    if shown.len() < rows.len() {
        text += &format!("; --all lists the {} idle ones", rows.len() - shown.len());
    }
    text += &stations.summary(versions.newest);
    text += &format!(
        "\n{} of {} open sessions are serving",
        open.len() - unserved.len(),
        open.len() + unheld.len()
    );
    let mut hiding = cells_that_may_hide_a_crew(&rows, &operator.cluster().file);
    // Dead satellites are normal, and hide nothing that stations know of.
    hiding.retain(|cell, _| survey.gaps.iter().flat_map(|gap| &gap.hosts).any(|it| it.cell == *cell));
    for (cell, down) in &hiding {
        text += &format!(
            "\n{down} hosts of cell {cell} do not answer, and may hold sessions that are not counted; start, \
             remove or revoke them"
        );
    }
    for row in rows.iter().filter(|row| row.disk_failing) {
        text += &format!(
            "\n{} has a disk that is full, failing or hung; make room, or replace it",
            row.host.in_cell(row.cell)
        );
    }
    let stale_elements = sky.stale_elements(SystemTime::now());
    text.extend(stale_elements.iter().map(|warning| format!("\n{warning}")));
    text += &describe::waiting(&open, &unheld);
    text = format!("{}\n{}", text.trim_end(), versions.summary());
    text.truncate(text.trim_end().len());
    let protocol = operator.cluster().file.protocol;
    let of_hosts =
        rows.iter().filter_map(|row| Some((row.host.in_cell(row.cell).to_string(), row.build.0.as_ref()?)));
    text += &builds::summary(protocol, of_hosts.chain(stations.builds()));
    text.extend(
        rows.iter()
            .filter(|row| row.state == "outdated")
            .filter_map(|row| Some(format!("\n{}", row.error.as_ref()?))),
    );
    let unraised = builds::unraised(protocol, &open);
    if !unraised.is_empty() {
        let names = list(unraised.iter().map(|it| it.escape_debug()));
        text += &format!(
            "\nThese sessions follow once all of their hosts and stations have heard of that version: {names}"
        );
    }

    let sourceless = open.iter().filter(|session| session.source().is_none());
    let without_source: Vec<_> = sourceless.map(|session| session.id().to_string()).collect();
    let halt = |it: &&SessionSurvey| {
        let (id, waits_for) = (it.id().to_string(), condition::waits_for(it));
        json!({ "id": id, "name": it.status().name, "state": it.state_name(), "waits_for": waits_for })
    };
    let stuck: Vec<_> = open.iter().filter(|session| condition::stuck_call(session).is_some()).collect();
    let behind = versions.rows.iter().filter(|row| row.configuration == "behind");
    let json = json!({
        "hosts": rows, "open_sessions": open.len() + unheld.len(), "without_source": without_source,
        "version": versions.newest, "behind": behind.map(|row| row.process().to_string()).collect::<Vec<_>>(),
        "not_serving": unserved.iter().map(halt).chain(unheld.iter().map(|it| describe::unheld_json(sky, it))).collect::<Vec<_>>(),
        "protocol": protocol, "at_earlier_protocol": unraised,
        "stale_elements": stale_elements,
        "stuck_calls": stuck.iter().map(halt).collect::<Vec<_>>(),
        "stations": stations.rows, "sites_without_stations": stations.sites_without,
        "cells_unseen": hiding.keys().collect::<Vec<_>>(),
    });
    args.operator.print(json, &text);
    Ok(exit::verdict(unserved.is_empty() && unheld.is_empty() && stuck.is_empty() && hiding.is_empty()))
}

/// With how many of their hosts are down. Only its own crew knows of a session, and one of those may have lost its disk.
/// Hosts that are away do not count, since most hosts of a large sky always are.
fn cells_that_may_hide_a_crew(rows: &[Row], file: &ClusterFile) -> BTreeMap<CellId, usize> {
    let is_down = |row: &&Row| {
        matches!(row.state, "silent" | "faulty" | "outdated") && file.is_usable(row.host.in_cell(row.cell))
    };
    let mut down = BTreeMap::new();
    rows.iter().filter(is_down).for_each(|row| *down.entry(row.cell).or_default() += 1);
    down.retain(|_, down| *down > CREW / 2);
    down
}

impl<'a> Row<'a> {
    pub fn all(sky: &'a Sky, now: SkyTime, survey: &Survey, versions: &Versions) -> Vec<Self> {
        let builds: BTreeMap<_, _> =
            versions.rows.iter().filter_map(|row| Some((row.process(), row.build.0.as_ref()?))).collect();
        let row = |(host, status): &(_, _)| Self::new(sky, now, *host, status, builds.get(host).copied());
        survey.hosts.iter().map(row).collect()
    }

    fn new(
        sky: &'a Sky,
        now: SkyTime,
        process: ProcessId,
        status: &Result<HostStatus, OperatorError>,
        build: Option<&Build>,
    ) -> Self {
        let ProcessId { host, cell } = process;
        let sessions = status.as_ref().map_or(&[][..], |status| &status.sessions);
        let below = sky.sites().filter(|&site| sky.ground_delay(host, site, now).is_some());
        Self {
            host,
            cell,
            state: match status {
                Ok(status) if status.draining => "draining",
                Ok(_) => "up",
                Err(OperatorError::Unreachable(_)) if !sky.reachable(host, now) => "away",
                Err(OperatorError::Unreachable(_)) => "silent",
                Err(OperatorError::Rejected { reason: Rejection::PeerOutdated { .. }, .. }) => "outdated",
                Err(_) => "faulty",
            },
            in_range_of: below.filter_map(|site| sky.site_name(site)).collect(),
            source_of: sessions.iter().filter(|held| matches!(held.role, Role::Source { .. })).count(),
            follower_of: sessions.iter().filter(|held| matches!(held.role, Role::Follower(_))).count(),
            state_bytes: sessions
                .iter()
                .filter(|held| held.lag.is_some())
                .map(|held| held.needs.state_bytes)
                .sum(),
            disk_failing: status.as_ref().is_ok_and(|status| status.disk_failing),
            build: BuildColumns(build.cloned()),
            error: status.as_ref().err().map(ToString::to_string),
        }
    }

    fn is_idle(&self) -> bool {
        matches!(self.state, "up" | "away")
            && self.in_range_of.is_empty()
            && self.source_of + self.follower_of == 0
    }
}
