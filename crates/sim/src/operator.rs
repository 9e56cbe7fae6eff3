//! What an operator does: create sessions, move, resume and close them, and look at how they are.

use std::time::Duration;

use statite_protocol::wire::{Request, Response, Resume, Role, SessionStatus, State};
use statite_protocol::{HostId, MemberId, Needs, Saving, SessionId, SessionSpec};

use crate::incidents::Operator;
use crate::network::SITE;
use crate::plan::PlannedEnd;
use crate::report::{Checked, Promise, ensure};
use crate::trace::trace;
use crate::world::World;

/// How long a careful operator gives a recovery to be confirmed.
const CONFIRMATION: Duration = Duration::from_secs(3);

/// What each host that is running says of one session.
pub struct Survey(pub Vec<(HostId, SessionStatus)>);

impl Survey {
    pub fn source(&self) -> Option<&(HostId, SessionStatus)> {
        let leads = |(_, status): &&(HostId, SessionStatus)| matches!(status.role, Role::Source { .. });
        let all = self.0.iter().map(|(_, status)| status);
        self.0
            .iter()
            .filter(leads)
            .max_by_key(|(_, status)| (!status.is_stale_crew(all.clone()), status.term))
    }

    pub fn voters(&self) -> Vec<HostId> {
        let newest = self.0.iter().map(|(_, status)| &status.crew).max_by_key(|crew| crew.since);
        newest.map(|crew| crew.electors().map(MemberId::host).collect()).unwrap_or_default()
    }

    /// What keeps the crew from being three voters that each have the log and a base.
    pub fn defect(&self) -> Option<String> {
        let Some((_, source)) = self.source() else { return Some("there is no source".into()) };
        if source.crew.is_joint() || source.crew.voters.len() != 3 {
            return Some(format!("the crew is {:?}", source.crew));
        }
        let sound = |voter: &&MemberId| {
            let Some((_, status)) = self.0.iter().find(|(host, _)| *host == voter.host()) else {
                return false;
            };
            let follows = status.role != Role::Recovered && status.term == source.term;
            let current = source.committed.beyond(status.committed) < 50;
            let hot = status.lag.is_some();
            follows && current && hot && status.crew.since == source.crew.since && status.base.is_some()
        };
        source
            .crew
            .voters
            .iter()
            .find(|voter| !sound(voter))
            .map(|voter| format!("voter {voter:?} lacks the current crew, the log, a base or a copy"))
    }

    /// Hosts outside the crew that still keep the session.
    pub fn stragglers(&self) -> Vec<HostId> {
        let crew = self.source().map(|(_, source)| source.crew.hosts()).unwrap_or_default();
        self.0.iter().map(|(host, _)| *host).filter(|host| !crew.contains(host)).collect()
    }

    /// Until a recovery is confirmed a straggler must keep the state from before it, but only as files that hold up no
    /// drain.
    pub fn keeps_old_state(&self, straggler: HostId) -> bool {
        let served_end =
            self.source().and_then(|(_, it)| it.crew.gaps.iter().find(|gap| gap.1 > it.crew.confirmed));
        self.0.iter().any(|(host, held)| {
            let is_old = held.base.zip(served_end).is_some_and(|(base, &(end, _))| base <= end);
            *host == straggler && held.role == Role::Recovered && held.is_released && is_old
        })
    }
}

impl World {
    pub(crate) fn operate(&mut self, host: HostId, request: Request) -> Checked<Option<Response>> {
        let now = self.agenda.now();
        let Some(process) = self.running(host) else { return Ok(None) };
        let response = process.driver.operate(process.clock.read(now), request.clone());
        trace!(self, Story, "operator to host {}: {request:?}: {response:?}", host.0);
        self.poll(host)?;
        Ok(Some(response))
    }

    /// Gets identities from three hosts and makes the session spec.
    pub(crate) fn draw_spec(&mut self, number: usize) -> Checked<SessionSpec> {
        let crew = self.sky.first_crew(SITE, self.rng.bits(), &[], self.agenda.now());
        let mut founders = Vec::new();
        for host in crew.into_iter().flatten() {
            if let Some(Response::Reserved(member)) =
                self.operate(host, Request::Reserve(Needs::default()))?
            {
                founders.push(member);
            }
        }
        let Ok(founders) = founders.try_into() else {
            return Promise::Progress.broken("three hosts would not take a new session".into());
        };
        Ok(SessionSpec {
            ancestors: Vec::from_iter(self.plan.is_restored().then_some(crate::restored::ORIGINAL)),
            kept_id: None,
            first_version: self.plan.first_version,
            name: format!("session-{number}"),
            site: self.sky.stable_name(SITE).expect("every sky has a site"),
            bundle: [0; 32],
            args: self.plan.app_args().into(),
            founders,
        })
    }

    pub(crate) fn survey(&mut self, session: SessionId) -> Survey {
        let (now, mut found) = (self.agenda.now(), Vec::new());
        for host in self.sky.hosts() {
            if let Some(process) = self.running(host)
                && let Response::Status(status) =
                    process.driver.operate(process.clock.read(now), Request::Status)
            {
                found.extend(status.sessions.into_iter().filter(|s| s.session == session).map(|s| (host, s)));
            }
        }
        Survey(found)
    }

    pub(crate) fn trace_statuses(&mut self) {
        for number in 0..self.sessions.len() {
            for (host, status) in self.survey(self.sessions[number].id).0 {
                let SessionStatus {
                    session,
                    role,
                    term,
                    crew,
                    log_start,
                    log_end,
                    committed,
                    base,
                    lag,
                    state,
                    ..
                } = status;
                let log = format!(
                    "log {log_start} to {log_end}, committed {committed}, base {base:?}, lag {lag:?}, {state:?}"
                );
                trace!(
                    self,
                    Story, "host {} {session:?}: ends as {role:?} in term {term}; {log}; {crew:?}", host.0
                );
            }
        }
    }

    /// Asks the source to move, to a named host in range or to any.
    pub(crate) fn request_move(&mut self, session: SessionId) -> Checked {
        let in_range = self.sky.in_range(SITE, self.agenda.now());
        let lasting =
            in_range.last().filter(|window| window.set > self.agenda.now() + Duration::from_secs(3));
        let to = lasting.map(|window| window.host).filter(|_| self.rng.percent(40));
        match self.survey(session).source() {
            Some(&(source, _)) => self.operate(source, Request::Move { session, to }).map(drop),
            None => Ok(()),
        }
    }

    /// The source, and what it says that the session waits for.
    pub(crate) fn state(&mut self, number: usize) -> Option<(HostId, State)> {
        let survey = self.survey(self.sessions[number].id);
        survey.source().and_then(|(source, status)| Some((*source, status.state.clone()?)))
    }

    pub(crate) fn begin_planned_end(&mut self, planned_end: PlannedEnd) {
        let session = &mut self.sessions[0];
        session.planned_end = Some(planned_end);
        session.closes = (planned_end == PlannedEnd::Close).then_some((Duration::ZERO, false));
        self.terminals[session.first_terminal].poisons = planned_end == PlannedEnd::Trap;
    }

    /// Closes or resumes a session. An operator whose request is lost with the source asks again, so this is called
    /// repeatedly.
    pub(crate) fn operate_session(&mut self, number: usize) -> Checked {
        let (now, id) = (self.agenda.now(), self.sessions[number].id);
        let survey = self.survey(id);
        let Some((source, status)) = survey.source() else { return Ok(()) };
        self.make_owner(*source, id, status.state.as_ref())?;
        if let Some(State::Unwitnessed(_)) = status.state {
            self.say_that_disks_are_current(number, *source)?;
        }
        let session = &mut self.sessions[number];
        if let Some((_, force)) = session.closes.filter(|&(from, _)| now >= from && !status.is_closed()) {
            (session.oracle.requests.closed, session.oracle.requests.forced) = (true, force);
            session.first_close_at.get_or_insert(now);
            // No session here is saved and no effect is rejected, so a close keeps only jobs, or an app, a call or a
            // last turn that has failed.
            let owed = status.owed();
            let has_failed = owed.jobs > 0
                || !owed.unsent_calls.is_empty()
                || owed.untold.is_some_and(|it| it.failed_calls > 0 || it.has_missed_last_turn);
            if status.state == Some(State::Unsaved) && (session.suspended_at.is_some() || has_failed) {
                self.operate(*source, Request::LogSaving { session: id, saving: Saving::Unwanted })?;
            }
            self.operate(*source, Request::Close { session: id, force })?;
        }
        let Some(resume) = status.state.as_ref().and_then(|state| self.decide(number, state)) else {
            return Ok(());
        };
        let requests = &mut self.sessions[number].oracle.requests;
        requests.resumes += 1;
        requests.accepted_loss |= resume.accept_loss;
        requests.barred.extend(&resume.bar);
        let request = match status.state {
            Some(State::Suspended { position, .. }) => {
                Request::EndSuspension { session: id, position, drops_event: false }
            }
            _ => Request::Resume { session: id, resume },
        };
        if matches!(self.operate(*source, request)?, Some(Response::Done | Response::Pending)) {
            self.tally.count("resumptions by an operator");
        }
        Ok(())
    }

    /// The wait must have its reason. If only one disk has been harmed, this word must then reopen the session with every input.
    fn say_that_disks_are_current(&mut self, number: usize, source: HostId) -> Checked {
        let session = &self.sessions[number];
        ensure!(
            self.faults.has_restarted_a_station
                && (self.faults.has_harmed_a_disk || session.oracle.requests.forced),
            OrdinaryFaultsNeedNobody,
            "session {number} waits for an operator, though no disk was harmed or no station has restarted"
        );
        if !session.oracle.may_lose {
            self.operate(source, Request::SeedMark(session.id))?;
            self.tally.count("words that disks are current");
        }
        Ok(())
    }

    fn decide(&mut self, number: usize, state: &State) -> Option<Resume> {
        let (now, operator) = (self.agenda.now(), self.plan.incidents.operator);
        let is_unconfirmed = state.is_unconfirmed();
        let since = &mut self.sessions[number].unconfirmed_since;
        *since = is_unconfirmed.then(|| since.unwrap_or(now));
        let has_waited = since.is_some_and(|since| now > since + CONFIRMATION);
        let is_hasty = operator == Operator::Hasty;
        if operator == Operator::Absent || !(is_hasty || self.rng.percent(30)) {
            return None;
        }
        let accept_loss = |bar| Resume { accept_loss: true, bar, without_service: false, up_to: None };
        match state {
            State::Suspended { .. } => Some(Resume::default()),
            State::Disputed(dispute) => Some(accept_loss(dispute.clients.keys().copied().collect())),
            _ if is_unconfirmed && (is_hasty || (has_waited && self.needs_operator(number, state))) => {
                Some(accept_loss(Vec::new()))
            }
            _ => None,
        }
    }
}
