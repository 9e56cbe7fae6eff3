//! Whether a change of the configuration would leave a session with no way to be served.

use std::time::{Duration, Instant};

use statite_cluster::Cluster;
use statite_net::{CellId, HostId, ProcessId};
use statite_sky::{SiteName, SkyTime};

use super::{Operator, Removal, SessionSurvey, Survey};

/// A site counts as covered if a host is over it within this time.
const COVERAGE_HORIZON: Duration = Duration::from_secs(600);
/// Links are looked at so many times within it.
const LINK_SAMPLES: u32 = 10;
/// How many hosts hold a session.
pub const CREW: usize = 3;

/// A closed session whose clients do not return is deleted within this time.
const DELETING_TIME: Duration = Duration::from_secs(25);
const KEEPS_OUTPUTS: &str =
    "it is closed, but keeps outputs that a client has yet to take; wait, or close it with --force";

impl Operator {
    /// Like [`stranded`], but first gives the closed sessions that are in the way the time to be deleted.
    pub fn stranded_after_closes(&mut self, survey: &Survey, old: &Cluster, new: &Cluster) -> Vec<String> {
        let now = || old.sky_time(Instant::now());
        let mut closed = survey.sessions();
        closed.retain(|it| it.keeps_outputs() && reason(it, old, new, now()).is_some());
        if closed.is_empty() {
            return stranded(survey, old, new, now());
        }
        self.within(DELETING_TIME, |operator| {
            closed.retain(|it| operator.resurvey(it).is_some_and(|it| it.keeps_outputs()));
            closed.is_empty().then_some(())
        });
        let asked = Vec::from_iter(survey.hosts.iter().map(|&(process, _)| process));
        stranded(&self.survey_of(&asked), old, new, now())
    }
}

/// The reasons, each with its remedy. Revocations are never among them.
pub fn stranded(survey: &Survey, old: &Cluster, new: &Cluster, now: SkyTime) -> Vec<String> {
    let in_use = survey.sessions().into_iter().filter(|it| it.is_open() || it.keeps_outputs());
    let explain = |it: SessionSurvey| {
        let reason = reason(&it, old, new, now)?;
        Some(format!("session {}: {}", it.status().name, if it.is_open() { &reason } else { KEEPS_OUTPUTS }))
    };
    let mut reasons: Vec<_> = in_use.filter_map(explain).collect();
    reasons.extend(CellId::all(old.file.book.cells()).filter_map(|cell| unseen(survey, old, new, cell)));
    reasons
}

/// The hosts that would leave the sky unrevoked, although they may hold a session. Nothing would then show that they
/// have existed, and a restore could start a copy beside that session.
pub fn forgotten(survey: &Survey, old: &Cluster, new: &Cluster) -> Vec<HostId> {
    let holds_nothing = |host| {
        let mut cells = survey.hosts.iter().filter(|(it, _)| it.host == host).peekable();
        cells.peek().is_some()
            && cells.all(|(_, status)| {
                status.as_ref().is_ok_and(|it| !it.sessions.iter().any(|it| it.needs_host()))
            })
    };
    let leaving = (new.sky.host_count()..old.sky.host_count()).map(HostId);
    leaving.filter(|&host| !new.file.revoked.hosts.contains(&host) && !holds_nothing(host)).collect()
}

/// What no new session may need, if it is not to be stranded.
pub fn removal(old: &Cluster, new: &Cluster, now: SkyTime) -> Removal {
    let sites = old.sky.sites().filter_map(|it| old.sky.stable_name(it));
    let is_lost = |site: &SiteName| {
        new.sky.site_named(site).is_none() || loses_cover(old, new, *site, CellId::FIRST, now)
    };
    let processes = old.file.book.processes().into_iter().filter(|&it| is_dropped(old, new, it));
    Removal { sites: sites.filter(is_lost).collect(), processes: processes.collect() }
}

fn reason(session: &SessionSurvey, old: &Cluster, new: &Cluster, now: SkyTime) -> Option<String> {
    let (site, cell) = (session.status().site, session.cell);
    let is_dropped = |host| is_dropped(old, new, HostId::in_cell(host, cell));
    if old.sky.site_named(&site).is_some() && new.sky.site_named(&site).is_none() {
        Some(format!("its site {site:?} would be removed; close it first"))
    } else if cell.0 >= new.file.book.cells() {
        Some(format!("its cell {cell} would be removed; close it first"))
    } else if let Some(host) = session.status().crew.hosts().into_iter().find(|&host| is_dropped(host)) {
        Some(format!(
            "{host} is in its crew, and would be removed; run `statite host drain {}` first",
            host.0
        ))
    } else if loses_cover(old, new, site, cell, now) {
        Some(format!(
            "no host would be in range of its site {site:?} in the next {} minutes",
            2 * COVERAGE_HORIZON.as_secs() / 60
        ))
    } else if is_cut_off(session.holders[0].0, site, old, new, now) {
        Some(format!(
            "no link would lead from {} to the hosts that come over its site {site:?}; move it first",
            session.holders[0].0
        ))
    } else {
        None
    }
}

/// Links are inferred from the orbits, so new ones can leave a session's host on an island.
fn is_cut_off(host: HostId, site: SiteName, old: &Cluster, new: &Cluster, now: SkyTime) -> bool {
    // `None` if no host is overhead, or this one is out of reach.
    let is_linked = |Cluster { sky, .. }: &Cluster, at| {
        let overhead = sky.in_range(sky.site_named(&site)?, at);
        (!overhead.is_empty() && sky.reachable(host, at))
            .then(|| overhead.iter().any(|it| sky.route(host, it.host, at).is_some()))
    };
    let mut times = (1..=LINK_SAMPLES).map(|step| now + COVERAGE_HORIZON * step / LINK_SAMPLES);
    old.file.sky != new.file.sky
        && times.any(|at| is_linked(new, at) == Some(false) && is_linked(old, at) == Some(true))
}

/// Two hosts that do not answer may hold all that is left of a session, which the survey then does not show.
fn unseen(survey: &Survey, old: &Cluster, new: &Cluster, cell: CellId) -> Option<String> {
    let silent = survey.hosts.iter().filter(|(it, status)| it.cell == cell && status.is_err());
    let silent: Vec<_> = silent.map(|&(process, _)| process).filter(|&it| old.file.is_usable(it)).collect();
    let loses_site =
        old.sky.sites().filter_map(|it| old.sky.site_name(it)).any(|it| new.sky.site_named(it).is_none());
    (silent.len() > CREW / 2 && (loses_site || silent.iter().any(|&it| is_dropped(old, new, it)))).then(
        || {
            format!(
                "{} hosts of cell {cell} do not answer, and may hold sessions that need what is removed",
                silent.len()
            )
        },
    )
}

fn is_dropped(old: &Cluster, new: &Cluster, process: ProcessId) -> bool {
    let has = |it: &Cluster| it.file.is_usable(process) && process.host.0 < it.sky.host_count();
    has(old) && !has(new) && !new.file.revoked.hosts.contains(&process.host)
}

fn loses_cover(old: &Cluster, new: &Cluster, site: SiteName, cell: CellId, now: SkyTime) -> bool {
    is_covered(old, site, cell, now, COVERAGE_HORIZON)
        && !is_covered(new, site, cell, now, 2 * COVERAGE_HORIZON)
}

fn is_covered(cluster: &Cluster, site: SiteName, cell: CellId, now: SkyTime, within: Duration) -> bool {
    let windows = cluster.sky.site_named(&site).map(|site| cluster.sky.windows(site, now, now + within));
    windows.into_iter().flatten().any(|window| cluster.file.is_usable(window.host.in_cell(cell)))
}
