//! Which sessions a command is for.

use miette::{IntoDiagnostic, Result};
use statite_admin::{Operator, SessionSurvey};
use statite_protocol::wire::Wanted;
use statite_protocol::{BundleHash, SiteName};

use super::running::{App, Running, doubt};
use crate::cluster_files::choose_site;
use crate::commands::session::close::has_closed;
use crate::output::printable;

/// The arguments that choose many sessions. A flag that accepts a risk to one session conflicts with it.
pub const MANY: &str = "many";

#[derive(Clone, clap::Args)]
#[command(group = clap::ArgGroup::new(MANY).args(["all", "site", "running"]).multiple(true))]
pub struct Targets {
    /// One session's name or id
    #[arg(required_unless_present = MANY, conflicts_with_all = [MANY, "parallel", "keep_going", "dry_run"])]
    pub session: Option<String>,
    /// Every open session
    #[arg(long, help_heading = HEADING)]
    all: bool,
    /// The open sessions at this site. It may be given several times
    #[arg(long, value_name = "NAME", help_heading = HEADING)]
    site: Vec<String>,
    /// The open sessions of this app. Give the name in its manifest, or the hash of one version
    #[arg(long, value_name = "APP", help_heading = HEADING)]
    pub running: Option<App>,
    /// A version whose sessions are meant too, since an earlier run may have left them half done.
    #[arg(skip)]
    pub or_version: Option<BundleHash>,
    #[command(flatten)]
    pub pace: Pace,
    /// Only list the sessions that would be worked on
    #[arg(long, help_heading = HEADING)]
    pub dry_run: bool,
}

#[derive(Clone, clap::Args)]
pub struct Pace {
    /// The most sessions to work on at once
    #[arg(long, default_value_t = 32, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=128), help_heading = HEADING)]
    pub parallel: u16,
    // It gets past a session that fails every time. There is no gain to measure. It is off because a failure often has
    // a cause that would hit the other sessions too. Use it once the failure is understood. See journal/many-sessions.md.
    /// Go on with the other sessions after one has failed
    #[arg(long, help_heading = HEADING)]
    pub keep_going: bool,
}

pub const HEADING: &str = "Many sessions";

/// None stands for all.
pub struct Sites(Vec<SiteName>);

impl Sites {
    pub fn contain(&self, site: SiteName) -> bool {
        self.0.is_empty() || self.0.contains(&site)
    }
}

pub struct Selection {
    pub sites: Sites,
    pub sessions: Vec<SessionSurvey>,
    /// Each says why some session may be meant, and is not among those.
    pub doubts: Vec<String>,
}

impl Targets {
    pub fn select(&self, operator: &mut Operator, running: Option<&Running>) -> Result<Selection> {
        let mut survey = operator.survey().into_diagnostic()?;
        let sites = self.site.iter().map(|name| Ok(choose_site(&operator.cluster().sky, Some(name))?.1));
        let sites = Sites(sites.collect::<Result<_>>()?);
        operator.consult_stations(&mut survey, &Wanted::Open);

        let gaps = survey.gaps.iter().filter(|gap| sites.contain(gap.site));
        let mut doubts = Vec::from_iter(gaps.map(|gap| format!("Some sessions may have been missed: {gap}")));
        for it in survey.unheld().into_iter().filter(|it| sites.contain(it.site) && !it.is_unstarted) {
            doubts.push(format!(
                "{} is {}, and waits for {}",
                printable(&it.name),
                it.state_name(),
                it.waits_for()
            ));
        }
        let mut sessions = survey.sessions();
        sessions.retain(|it| sites.contain(it.status().site) && !has_closed(&survey, it));
        if let Some(running) = running {
            let mut verdicts = running.judge(operator, &mut sessions).into_iter();
            sessions.retain(|session| {
                let is_meant = verdicts.next().flatten();
                doubts.extend((is_meant.is_none() && session.is_open()).then(|| doubt(session)));
                is_meant == Some(true)
            });
        }
        Ok(Selection { sites, sessions, doubts })
    }
}
