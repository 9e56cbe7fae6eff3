//! Which hosts a survey asks.
//!
//! It starts with all of a small cluster and none of a large one, and grows only while its answer is in doubt: to the crews
//! that stations name, to the hosts for which no station can speak, to those near the site, and to everybody.

use std::collections::{BTreeMap, BTreeSet};
use std::thread;
use std::time::{Duration, Instant};

use rand::seq::SliceRandom;
use statite_net::{CellId, HostId, ProcessId, SiteName};
use statite_protocol::wire::Wanted;
use statite_protocol::{End, Facts, SessionId};

use super::waiting::LOOK_EVERY;
use super::{Call, NameError, Operator, OperatorError, SessionSurvey, Survey};

/// Asking this many hosts costs no more than finding out which of them to ask.
const FEW_HOSTS: usize = 64;
/// How many hosts are asked for their configuration, and how many more are dialled in case some are dead.
pub(super) const COMPARED: usize = 8;
const SPARE: usize = 6;
/// A station that has just started needs this long to dial its hosts and to be refilled by them.
const STARTING_TIME: Duration = Duration::from_secs(3);

/// All that a token says of its session.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Located {
    pub id: SessionId,
    pub site: SiteName,
    pub cell: CellId,
}

impl Operator {
    pub(super) fn asks_everybody(&self) -> bool {
        self.cluster.file.book.host_ids().len() <= FEW_HOSTS
    }

    /// Brings the operator's configuration up to date, and returns the survey to start from.
    pub fn catch_up(&mut self) -> Result<Survey, OperatorError> {
        if self.asks_everybody() || !self.catch_up_with_a_few() || self.asks_everybody() {
            return self.survey();
        }
        Ok(Survey::default())
    }

    /// Returns whether any host answered.
    fn catch_up_with_a_few(&mut self) -> bool {
        let mut hosts = self.cluster.file.book.processes();
        hosts.shuffle(&mut rand::rng());
        hosts.sort_by_cached_key(|&it| !self.is_connected(it));
        hosts.truncate(COMPARED + SPARE);
        let some = self.first_to_answer(&hosts);
        self.take_configuration_of(&some);
        !some.is_empty()
    }

    /// Enough of `hosts` to compare configurations with.
    pub fn first_to_answer(&mut self, hosts: &[ProcessId]) -> Vec<ProcessId> {
        self.first_to_reply(hosts, &Call::HostInfo, COMPARED, |_| true)
    }

    /// The sessions of one site, or of all. None is left out unless the survey has [gaps](Survey::gaps).
    pub fn list(&mut self, site: Option<SiteName>) -> Result<Survey, OperatorError> {
        let mut survey = self.catch_up()?;
        self.consult(&mut survey, site, &Wanted::Open, |_| false);
        for status in survey.hosts.iter_mut().flat_map(|(_, status)| status) {
            status.sessions.retain(|held| site.is_none_or(|site| held.site == site));
        }
        Ok(survey)
    }

    /// A survey in which to find the session with this name or id, with the hosts of its crew.
    pub fn look_for(&mut self, name: &str) -> Result<Survey, OperatorError> {
        let mut survey = self.catch_up()?;
        self.add_session(&mut survey, name);
        Ok(survey)
    }

    /// Finds a session as [`Survey::look_up`] does. If it is in trouble, the survey has every host that holds anything of it.
    pub fn look_up(&mut self, name: &str) -> Result<(Survey, SessionSurvey), OperatorError> {
        let mut survey = self.look_for(name)?;
        if !survey.find(name).is_ok_and(|it| it.is_current()) {
            self.ask_everybody(&mut survey);
        }
        let session = survey.look_up(name)?;
        Ok((survey, session))
    }

    /// This works while the session's crew is silent too.
    pub fn locate(&mut self, name: &str) -> Result<Located, OperatorError> {
        match self.look_for(name)?.find(name) {
            Ok(it) => Ok(Located { id: it.id(), site: it.status().site, cell: it.cell }),
            Err(NameError::Unheld(it)) if let Some(cell) = it.cell.filter(|_| !it.is_unstarted) => {
                Ok(Located { id: it.id, site: it.site, cell })
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Stations are asked unless the session has a confirmed source: the one that is meant may be silent, while hosts show
    /// an earlier one with its name.
    pub(super) fn add_session(&mut self, survey: &mut Survey, name: &str) {
        let id = name.parse().ok();
        let wanted = id.map_or_else(|| Wanted::Named(name.into()), |id| Wanted::Sessions(vec![id]));
        let has_asked_all = self.asks_everybody();
        let is_found = |survey: &Survey| {
            let is_enough = |it: &SessionSurvey| id.is_some() || it.has_confirmed_source();
            survey.find(name).is_ok_and(|it| it.is_current() || (has_asked_all && is_enough(&it)))
        };
        self.ask(survey, self.memory.holders(|it, its_name| id.map_or(its_name == name, |id| it == id)));
        self.ask_crews(survey, None, &wanted);
        if !is_found(survey) {
            self.consult(survey, None, &wanted, is_found);
        }
    }

    /// Adds the hosts outside a session's crew that may hold something of its state: an earlier crew's log, entries that a
    /// recovery left out, a save that no source has logged, or a restored copy. No station says where those are.
    pub(super) fn add_other_holders(&mut self, survey: &mut Survey, name: &str) {
        if survey.hosts.len() >= self.cluster.file.book.processes().len() {
            return;
        }
        let has_one_history = |it: &SessionSurvey| {
            it.is_current() && it.status().crew.gaps.is_empty() && it.origin() == it.id()
        };
        let Some(session) = survey.find(name).ok().filter(has_one_history) else {
            return self.ask_everybody(survey);
        };
        // A copy cannot take the state from a session that runs.
        let site = session.may_run().then_some(session.status().site);
        let records = self.read_records_in_haste(site, Wanted::Copies(session.id()));
        if records.sessions().iter().any(|(&id, facts)| id != session.id() || facts.owner.is_some()) {
            return self.ask_everybody(survey);
        }
        self.ask_uncovered(survey, site, &records);
    }

    /// A new look at a session that was on `holders`, or that this operator has seen.
    pub(super) fn track(&mut self, session: SessionId, holders: Vec<ProcessId>) -> Option<SessionSurvey> {
        let (survey, wanted) = (&mut Survey::default(), Wanted::Sessions(vec![session]));
        let is_found = |it: &Survey| it.get(session).is_some_and(|it| it.is_current() || it.has_live_crew());
        self.ask(survey, [holders, self.memory.holders(|it, _| it == session)].concat());
        self.ask_crews(survey, None, &wanted);
        if !is_found(survey) {
            self.consult(survey, None, &wanted, is_found);
        }
        if survey.get(session).is_none() {
            self.ask_everybody(survey);
        }
        survey.get(session)
    }

    /// Adds what stations know of the wanted sessions to a survey, the hosts that hold them, and where some may be that
    /// nobody has shown.
    pub fn consult_stations(&mut self, survey: &mut Survey, wanted: &Wanted) {
        self.consult(survey, None, wanted, |_| false);
    }

    fn consult(
        &mut self,
        survey: &mut Survey,
        site: Option<SiteName>,
        wanted: &Wanted,
        is_enough: impl Fn(&Survey) -> bool,
    ) {
        let give_up = self.give_up_after(STARTING_TIME);
        let mut records = self.read_records_in_haste(site, wanted.clone());
        loop {
            survey.add_records(&records);
            // These may have been founded since their hosts were asked.
            let unheld = survey.unheld();
            let stale = Vec::from_iter(unheld.iter().flat_map(|it| self.last_crew(&survey.recorded[&it.id])));
            survey.hosts.retain(|(it, status)| status.is_err() || !stale.contains(it));

            // A name may have had thousands of sessions, and those that have closed are soon deleted.
            let is_held = |it: &&Facts| it.end == End::Open || matches!(wanted, Wanted::Sessions(_));
            let crews = survey.recorded.values().filter(is_held).flat_map(|it| self.last_crew(it));
            self.ask(survey, crews.collect());
            self.ask_crews(survey, site, wanted);
            if is_enough(survey) {
                return survey.gaps.clear();
            }
            self.ask_uncovered(survey, site, &records);
            self.look_for_strays(survey);
            self.ask_crews(survey, site, wanted);
            survey.gaps = self.gaps_at(site, survey, &records);
            if survey.gaps.is_empty() || Instant::now() >= give_up {
                return;
            }
            thread::sleep(LOOK_EVERY);
            records = self.read_records_at(site, wanted.clone());
        }
    }

    /// Only a confirmed source tells stations of its crew, so a session without one may have left the hosts that they name.
    fn look_for_strays(&mut self, survey: &mut Survey) {
        let held = BTreeMap::from_iter(survey.sessions().into_iter().map(|it| (it.id(), it)));
        let is_stray = |(id, facts): &(&SessionId, &Facts)| {
            facts.end == End::Open && !held.get(id).is_some_and(|it| it.is_current() || it.has_live_crew())
        };
        let strays = survey.recorded.iter().filter(is_stray).filter(|(id, _)| !survey.unmarked.contains(id));
        let sites = BTreeSet::from_iter(strays.filter_map(|(_, facts)| Some(facts.label.as_ref()?.site)));
        let (sky, now) = (&self.cluster.sky, self.cluster.sky_time(Instant::now()));
        let near = sites.iter().filter_map(|it| sky.site_named(it)).flat_map(|it| sky.hosts_near(it, now));
        self.ask(survey, self.processes_of(near, None));
        if survey.unheld().iter().any(|it| it.silent.is_empty() && !it.is_unstarted) {
            self.ask_everybody(survey);
        }
    }

    /// Follows each wanted session to the newest crew that any of its hosts names.
    fn ask_crews(&mut self, survey: &mut Survey, site: Option<SiteName>, wanted: &Wanted) {
        let is_wanted = |it: &SessionSurvey| match wanted {
            Wanted::Open => site.is_none_or(|site| it.status().site == site),
            Wanted::Sessions(ids) => ids.contains(&it.id()),
            Wanted::Named(name) => it.status().name == *name,
            Wanted::Copies(origin) => it.origin() == *origin,
        };
        loop {
            let (mut members, asked) = (Vec::new(), survey.hosts.len());
            for session in survey.sessions().into_iter().filter(is_wanted) {
                let crew = self.processes_of(session.status().crew.hosts(), Some(session.cell));
                self.memory.note_session(session.id(), &session.status().name, crew.clone());
                members.extend(crew);
            }
            self.ask(survey, members);
            if survey.hosts.len() == asked {
                return;
            }
        }
    }

    pub(super) fn ask_everybody(&mut self, survey: &mut Survey) {
        self.ask(survey, self.cluster.file.book.processes());
    }

    /// Adds those of `hosts` that are in the book, and have not been asked.
    pub(super) fn ask(&mut self, survey: &mut Survey, hosts: Vec<ProcessId>) {
        let (mut new, book) = (BTreeSet::from_iter(hosts), self.cluster.file.book.processes());
        survey.hosts.iter().for_each(|(asked, _)| _ = new.remove(asked));
        new.retain(|it| book.binary_search(it).is_ok());
        if !new.is_empty() {
            survey.began.get_or_insert_with(Instant::now);
            survey.hosts.extend(self.survey_of(&Vec::from_iter(new)).hosts);
            survey.hosts.sort_by_key(|&(process, _)| process);
        }
    }

    /// Adds the hosts that have been over a session's site within `time`, or over any site. They have its history.
    pub fn add_past_hosts(&mut self, survey: &mut Survey, session: Option<&SessionSurvey>, time: Duration) {
        let sites = self.sites(session.map(|it| it.status().site));
        let hosts = sites.into_iter().flat_map(|site| self.hosts_lately_over(site, time));
        self.ask(survey, self.processes_of(hosts, session.map(|it| it.cell)));
    }

    /// The host that stays longest comes first.
    pub(super) fn hosts_over(&self, site: SiteName) -> Vec<HostId> {
        self.hosts_lately_over(site, Duration::ZERO)
    }

    fn hosts_lately_over(&self, site: SiteName, time: Duration) -> Vec<HostId> {
        let (sky, now) = (&self.cluster.sky, self.cluster.sky_time(Instant::now()));
        // `in_range` would first work out all that placement needs to know of the site.
        let windows = |site| sky.windows(site, now.saturating_sub(time), now + Duration::from_millis(1));
        sky.site_named(&site).into_iter().flat_map(windows).rev().map(|it| it.host).collect()
    }

    /// The processes of the hosts that are in range of any site, in order.
    pub fn processes_over_sites(&self) -> Vec<ProcessId> {
        let hosts = self.sites(None).into_iter().flat_map(|site| self.hosts_over(site));
        self.processes_of(BTreeSet::from_iter(hosts), None)
    }

    /// That one, or else all.
    pub(super) fn sites(&self, only: Option<SiteName>) -> Vec<SiteName> {
        let all = self.cluster.sky.sites().filter_map(|site| self.cluster.sky.stable_name(site));
        only.map_or_else(|| all.collect(), |site| vec![site])
    }

    fn last_crew(&self, facts: &Facts) -> Vec<ProcessId> {
        self.processes_of(facts.crew.iter().flat_map(|crew| crew.voters.clone()), facts.cell)
    }

    /// In one cell, or else in all.
    pub(super) fn processes_of(
        &self,
        hosts: impl IntoIterator<Item = HostId>,
        cell: Option<CellId>,
    ) -> Vec<ProcessId> {
        let cells = cell.map_or_else(|| CellId::all(self.cluster.file.book.cells()).collect(), |it| vec![it]);
        hosts.into_iter().flat_map(|host| cells.iter().map(move |&cell| host.in_cell(cell))).collect()
    }
}
