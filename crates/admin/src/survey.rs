//! What all hosts say they hold, gathered by session.

use std::collections::{BTreeMap, BTreeSet};

use statite_protocol::wire::{HostStatus, Request, Response, Role, SessionStatus, State, Wanted};
use statite_protocol::{End, Facts, HostId, Position, SessionId, Term};
use statite_sky::{CellId, ProcessId, StationId};

use super::{Call, Callee, Gap, Operator, OperatorError, Reply, Unheld};

/// How many hosts a survey asks for their configuration.
const COMPARED: usize = 8;
/// Fewer digits than this are never taken for the start of an id.
const SHORTEST_START: usize = 6;

/// Hosts are asked at slightly different instants, so a session in mid-move may show two sources.
/// The one with the later term counts.
#[derive(Debug, Default)]
pub struct Survey {
    pub hosts: Vec<(ProcessId, Result<HostStatus, OperatorError>)>,
    /// These five are empty until [`Operator::consult_stations`] fills them.
    pub recorded: BTreeMap<SessionId, Facts>,
    pub never_noted: BTreeSet<SessionId>,
    pub revoked: BTreeSet<HostId>,
    pub gaps: Vec<Gap>,
    /// These may have a record that no station which answered has.
    pub silent_witnesses: Vec<StationId>,
}

/// One session, as each host that holds it sees it.
#[derive(Clone, Debug)]
pub struct SessionSurvey {
    pub cell: CellId,
    /// Never empty. The holder with the newest state comes first.
    pub holders: Vec<(HostId, SessionStatus)>,
}

#[derive(Debug, thiserror::Error)]
pub enum NameError {
    #[error("no host that answers holds a session `{0}`; see `statite session list`")]
    Unknown(String),
    #[error("no session is called `{name}`; if you mean session {id}, give that whole id")]
    Partial { name: String, id: SessionId },
    #[error("`{name}` could be any of {}; give one of these", .ids.join(", "))]
    Ambiguous { name: String, ids: Vec<String> },
    #[error(
        "{} ({}) is {}, and waits for {}. If its disks are gone for good, `statite session close --force` ends it",
        .0.name.escape_debug(), .0.id, .0.state_name(), .0.waits_for()
    )]
    Unheld(Box<Unheld>),
    #[error("cannot tell whether there is an open session `{name}`: {gap}")]
    Unsure { name: String, gap: Box<Gap> },
    #[error("session {id} is called `{name}` already; close it, or choose another name")]
    Taken { name: String, id: SessionId },
    #[error("`{0}` was taken when this request was first made; make a new request, with another key")]
    WasTaken(String),
    #[error("`{0}` would be taken for an id; choose another name")]
    LikeAnId(String),
    #[error("a name may have at most {most} bytes, and this has {0}", most = super::LONGEST_NAME)]
    TooLong(usize),
}

impl Operator {
    /// Finds a session as [`Survey::find`] does. Its cell becomes the current one.
    pub fn find(&mut self, name: &str) -> Result<SessionSurvey, OperatorError> {
        let session = self.survey_for(name)?.find(name)?;
        self.cell = session.cell;
        Ok(session)
    }

    /// A survey in which to find the session with this name or id. Stations are asked unless it has a confirmed source:
    /// the one that is meant may be silent, while hosts show an earlier one with its name.
    pub fn survey_for(&mut self, name: &str) -> Result<Survey, OperatorError> {
        let survey = self.survey()?;
        Ok(self.completed_for(survey, name))
    }

    pub(super) fn completed_for(&mut self, mut survey: Survey, name: &str) -> Survey {
        let is_current =
            |it: SessionSurvey| it.is_open() && it.source().is_some() && it.status().crew.is_confirmed();
        if !survey.find(name).is_ok_and(is_current) {
            let wanted =
                name.parse().map_or_else(|_| Wanted::Named(name.into()), |id| Wanted::Sessions(vec![id]));
            if name.parse().ok().and_then(|id| survey.get(id)).is_none() {
                self.consult_stations(&mut survey, &wanted);
            }
        }
        survey
    }

    /// Asks every process in the address book. Fails only if none answers.
    ///
    /// The operator's own file may be out of date, so a few of those that answer are asked for theirs. It may also have a
    /// version that has reached no host, and that must hide none of the processes that the hosts have.
    pub fn survey(&mut self) -> Result<Survey, OperatorError> {
        let survey = self.survey_book()?;
        let (book, some) = (self.cluster.file.book.clone(), survey.answering_in(None));
        let some: Vec<_> = some.iter().copied().step_by(some.len().div_ceil(COMPARED)).collect();
        if self.cluster.configuration.stamp.is_versioned() {
            self.catch_up_with(&some);
        }
        if self.is_ahead == Some(true)
            && !self.keeps_own_version
            && let Ok(theirs) = self.in_force_on(&some)
        {
            let own = BTreeSet::from_iter(self.cluster.file.book.processes());
            if !own.is_superset(&BTreeSet::from_iter(theirs.file.book.processes())) {
                self.use_cluster(theirs);
            }
        }
        if self.cluster.file.book != book { self.survey_book() } else { Ok(survey) }
    }

    fn survey_book(&mut self) -> Result<Survey, OperatorError> {
        let ids = self.cluster.file.book.processes();
        let hosts: Vec<_> = ids.iter().copied().zip(self.status_of(&ids)).collect();
        if hosts.iter().any(|(_, status)| status.is_ok()) {
            return Ok(Survey { hosts, ..Survey::default() });
        }
        // Any other error is more informative than an unreachable host.
        let mut errors = hosts.into_iter().filter_map(|(_, status)| status.err());
        let informative = errors.find(|error| !matches!(error, OperatorError::Unreachable(_)));
        Err(informative.unwrap_or(OperatorError::NoHostAnswers))
    }

    pub fn survey_of(&mut self, hosts: &[impl Callee]) -> Survey {
        let statuses = self.status_of(hosts);
        Survey {
            hosts: hosts.iter().map(|&host| self.process(host)).zip(statuses).collect(),
            ..Survey::default()
        }
    }

    /// Asks only those that held the session before, which avoids waiting for unreachable hosts.
    pub fn resurvey(&mut self, session: &SessionSurvey) -> Option<SessionSurvey> {
        self.survey_of(&session.processes()).get(session.id())
    }

    /// The voters whose replay differs from the log, and that have not been outvoted. Each holder is asked, since an
    /// objector may be silent, and a source may be missing or not have heard yet.
    pub fn objectors(&mut self, session: &SessionSurvey) -> BTreeSet<HostId> {
        let status = session.status();
        // A disk that has left a working crew never learns how an objection ended.
        let current =
            session.holders.iter().filter(|(_, it)| !status.has_lease || it.role != Role::Recovered);
        let asked: Vec<_> = current.map(|(host, _)| host.in_cell(session.cell)).collect();
        let mut objectors = BTreeSet::new();
        for reply in self.call_each(&asked, &Call::Node(Request::Objectors(session.id()))) {
            if let Ok(Reply::Node(Response::Objectors(hosts))) = reply {
                objectors.extend(hosts);
            }
        }
        objectors.retain(|&host| status.crew.electors().any(|it| it.host() == host));
        objectors
    }

    /// A newer look at a session. Every host is asked only if those that held it show no source.
    pub fn follow(&mut self, session: &SessionSurvey) -> Option<SessionSurvey> {
        let nearby = self.resurvey(session).filter(|it| it.source().is_some());
        nearby.or_else(|| self.survey().ok()?.get(session.id()))
    }
}

impl Survey {
    /// What the hosts said, for another thread. Those that gave no status count as unreachable.
    pub fn copy_of_hosts(&self) -> Self {
        let copy = |(process, status): &(ProcessId, Result<HostStatus, _>)| {
            (*process, status.as_ref().cloned().map_err(|_| OperatorError::Unreachable(*process)))
        };
        Self { hosts: self.hosts.iter().map(copy).collect(), ..Self::default() }
    }

    pub fn answering(&self) -> impl Iterator<Item = (ProcessId, &HostStatus)> {
        self.hosts.iter().filter_map(|(process, status)| Some((*process, status.as_ref().ok()?)))
    }

    /// The processes that answer, in one cell or in all.
    pub fn answering_in(&self, cell: Option<CellId>) -> Vec<ProcessId> {
        let processes = self.answering().map(|(process, _)| process);
        processes.filter(|process| cell.is_none_or(|cell| process.cell == cell)).collect()
    }

    /// In order of name.
    pub fn sessions(&self) -> Vec<SessionSurvey> {
        let mut by_session = BTreeMap::<(&str, SessionId, CellId), Vec<_>>::new();
        for (ProcessId { host, cell }, status) in self.answering() {
            for held in &status.sessions {
                by_session.entry((&held.name, held.session, cell)).or_default().push((host, held.clone()));
            }
        }
        by_session.into_iter().map(|((.., cell), holders)| SessionSurvey::new(cell, holders)).collect()
    }

    pub fn get(&self, session: SessionId) -> Option<SessionSurvey> {
        self.sessions().into_iter().find(|surveyed| surveyed.id() == session)
    }

    /// Finds a session by its whole id or its name. A name that has been used again means the session that has not
    /// ended.
    ///
    /// The start of an id will not do: any name that no session has any longer could be the start of another's id.
    pub fn find(&self, name: &str) -> Result<SessionSurvey, NameError> {
        let (sessions, id) = (self.sessions(), name.parse::<SessionId>().ok());
        let is_meant = |it: &&SessionSurvey| id.map_or(it.status().name == name, |id| it.id() == id);
        let found: Vec<_> = sessions.iter().filter(is_meant).cloned().collect();
        let is_settled = found.iter().any(|it| id.is_some() || self.holds_its_name(it));
        let unheld = self.unheld().into_iter().find(|it| id.map_or(it.name == name, |id| it.id == id));
        match (unheld, &self.with_ids_from(name)[..], self.gaps.first()) {
            _ if is_settled => self.only(found, name),
            (Some(unheld), ..) => Err(NameError::Unheld(unheld.into())),
            (_, [only], _) if found.is_empty() => {
                Err(NameError::Partial { name: name.into(), id: only.id() })
            }
            (.., Some(gap)) => Err(NameError::Unsure { name: name.into(), gap: gap.clone().into() }),
            _ => self.only(found, name),
        }
    }

    /// Whether it is open. Old disks can show a session as open although its stations have its close.
    pub fn holds_its_name(&self, session: &SessionSurvey) -> bool {
        session.is_open()
            && session.state() != Some(&State::ClosedSince)
            && self.recorded.get(&session.id()).is_none_or(|facts| facts.end == End::Open)
    }

    /// Whether some host remembers a save of this session that its log may not know of.
    pub fn shows_unlogged_save(&self, session: &SessionSurvey) -> bool {
        session.holders.iter().any(|(_, held)| held.has_unlogged_save)
            || self.answering().any(|(_, status)| status.unrecorded_saves.contains(&session.id()))
    }

    /// Like [`find`](Self::find), but takes the start of an id too. This is only for commands that change nothing.
    pub fn look_up(&self, name: &str) -> Result<SessionSurvey, NameError> {
        match self.find(name) {
            Err(NameError::Unknown(_) | NameError::Partial { .. }) => {
                self.only(self.with_ids_from(name), name)
            }
            found => found,
        }
    }

    fn with_ids_from(&self, start: &str) -> Vec<SessionSurvey> {
        let mut sessions = self.sessions();
        sessions.retain(|it| start.len() >= SHORTEST_START && it.id().to_string().starts_with(start));
        sessions
    }

    fn only(&self, mut found: Vec<SessionSurvey>, name: &str) -> Result<SessionSurvey, NameError> {
        if found.iter().any(|it| self.holds_its_name(it)) {
            found.retain(|it| self.holds_its_name(it));
        }
        match found.len() {
            0 => Err(NameError::Unknown(name.into())),
            1 => Ok(found.remove(0)),
            _ => {
                let ids = found.iter().map(|surveyed| surveyed.id().to_string()).collect();
                Err(NameError::Ambiguous { name: name.into(), ids })
            }
        }
    }
}

impl SessionSurvey {
    fn new(cell: CellId, mut holders: Vec<(HostId, SessionStatus)>) -> Self {
        let all: Vec<_> = holders.iter().map(|(_, held)| held.clone()).collect();
        holders.sort_by_cached_key(|(_, held)| {
            (held.is_stale_crew(all.iter()), std::cmp::Reverse((held.term, leads(held), held.log_end)))
        });
        Self { cell, holders }
    }

    pub fn id(&self) -> SessionId {
        self.status().session
    }

    /// Its holders, in its cell.
    pub fn processes(&self) -> Vec<ProcessId> {
        self.holders.iter().map(|(host, _)| host.in_cell(self.cell)).collect()
    }

    pub fn status(&self) -> &SessionStatus {
        &self.holders[0].1
    }

    pub fn source(&self) -> Option<HostId> {
        leads(self.status()).then_some(self.holders[0].0)
    }

    /// `None` while there is no source, or the source has not loaded the session. A follower's report may be
    /// stale, so it is trusted only for `Closed`, which is final.
    pub fn state(&self) -> Option<&State> {
        let states = || self.holders.iter().filter_map(|(_, held)| held.state.as_ref());
        let any = |wanted: fn(&State) -> bool| states().find(|state| wanted(state));
        any(|state| *state == State::Closed).or_else(|| match self.source() {
            Some(_) => self.status().state.as_ref(),
            // The first holder may be a member that does not know yet that no election can succeed.
            None => any(|state| matches!(state, State::Lost | State::Recovering { .. }))
                .filter(|_| self.holders.iter().filter(|(_, held)| held.role != Role::Recovered).count() < 2),
        })
    }

    pub fn state_name(&self) -> &'static str {
        self.state().map_or(if self.source().is_some() { "loading" } else { "sourceless" }, State::name)
    }

    /// Whether no member that answers has all of the app on its disk, and none has a copy that runs.
    pub fn has_lost_its_app(&self) -> bool {
        let mut members = self.holders.iter().filter(|(_, held)| held.role != Role::Recovered).peekable();
        members.peek().is_some() && members.all(|(_, held)| held.lacks_bundle && held.state.is_none())
    }

    /// Whether it can emit anything new without an operator's intervention.
    pub fn may_run(&self) -> bool {
        let is_stopped = |state: Option<&State>| {
            matches!(
                state,
                Some(
                    State::Suspended { .. }
                        | State::Disputed(_)
                        | State::Lost
                        | State::Closed
                        | State::ClosedSince
                        | State::Restoring
                )
            )
        };
        // A stale crew, re-formed from old disks, has the later term, but the real crew may still be serving.
        let mut sources = self.holders.iter().filter(|(_, held)| leads(held));
        self.is_open()
            && (!is_stopped(self.state()) || sources.any(|(_, held)| !is_stopped(held.state.as_ref())))
    }

    /// Whether it has a source, and the stations make every source wait for an operator.
    pub fn is_held_by_stations(&self) -> bool {
        let mut sources = self.holders.iter().filter(|(_, held)| leads(held));
        self.source().is_some()
            && sources.all(|(_, held)| {
                matches!(
                    held.state,
                    Some(State::Unmarked { .. } | State::Unwitnessed(_) | State::BehindStations(_))
                )
            })
    }

    /// The holders of entries that a recovery has left out of the session's log, and where their own logs end.
    pub fn left_out(&self) -> impl Iterator<Item = (HostId, Position)> {
        let holders = self.holders.iter().filter(|(_, held)| self.status().leaves_out(held));
        holders.map(|(host, held)| (*host, held.served_end()))
    }

    /// The newest base, if that is ahead of every log, and a host that has it.
    pub fn base_ahead(&self) -> Option<(HostId, Position)> {
        let all = self.holders.iter().map(|(_, held)| held);
        let own = self.holders.iter().filter(|(_, held)| !held.is_stale_crew(all.clone()));
        let bases = own.clone().filter_map(|(host, held)| Some((*host, held.base_ahead()?)));
        bases
            .max_by_key(|&(_, base)| base)
            .filter(|&(_, base)| own.clone().all(|(_, held)| held.served_end() < base))
    }

    /// Where the logs end in which an operator has accepted a loss, if some other log or base is of a later term and is
    /// not known to continue them. A recovery's term can be below that of the history which it gives up.
    pub fn accepted_end(&self) -> Option<Position> {
        self.accepted_ends().map(|(_, end)| end)
    }

    /// The bases beyond that end, each the newest of its term, and a host that has it. A base does not say whether it
    /// continues those logs, or is of the history that was given up.
    pub fn doubtful_bases(&self) -> Vec<(HostId, Position)> {
        let is_confirmed = self.status().has_lease && self.status().crew.is_confirmed();
        let Some((served, _)) = self.accepted_ends().filter(|_| !is_confirmed) else { return Vec::new() };
        let bases = self.holders.iter().flat_map(|(host, held)| {
            let bases = held.former_logs.iter().filter_map(|it| it.base);
            bases.filter(move |&base| base > served).map(|base| (base, *host))
        });
        let by_term: BTreeMap<_, _> =
            BTreeSet::from_iter(bases).into_iter().map(|(base, host)| (base.term, (host, base))).collect();
        by_term.into_values().collect()
    }

    /// The end of what those logs have served, and their own.
    fn accepted_ends(&self) -> Option<(Position, Position)> {
        let everyone = self.holders.iter().map(|(_, held)| held);
        let all = || everyone.clone().filter(|held| !held.is_stale_crew(everyone.clone()));
        let accepted = all().map(|held| held.crew.loss_accepted).max().filter(|&it| it > Term(0))?;
        let knowing = all().filter(|held| held.crew.loss_accepted == accepted);
        let (served, end) = knowing.map(|held| (held.served_end(), held.log_end)).max()?;
        // Terms rise by one between recoveries, so a close one continues these logs.
        let is_rival = |it: Position| it.term >= served.term + Term::LEAST_JUMP;
        all()
            .any(|held| is_rival(held.served_end()) || held.base_ahead().is_some_and(is_rival))
            .then_some((served, end))
    }

    /// Two hosts with different histories, in each of which a loss was accepted. Only an operator knows which came last.
    pub fn rival_histories(&self) -> Option<[HostId; 2]> {
        self.holders.iter().find_map(|(host, held)| {
            let (other, _) =
                self.holders.iter().find(|(_, it)| it.crew.is_accepted_apart_from(&held.crew))?;
            Some([*host, *other])
        })
    }

    /// The session in which its state began. Sessions with the same one are copies of one app's run.
    pub fn origin(&self) -> SessionId {
        self.status().restored_from.first().copied().unwrap_or(self.id())
    }

    /// Its ancestors, and then itself.
    pub fn lineage(&self) -> Vec<SessionId> {
        self.status().restored_from.iter().copied().chain([self.id()]).collect()
    }

    /// Whether it is closed, but stays for a client that may lack outputs.
    pub fn keeps_outputs(&self) -> bool {
        self.holders.iter().any(|(_, held)| held.is_closed() && held.needs_host())
    }

    pub fn is_open(&self) -> bool {
        self.holders.iter().all(|(_, held)| !held.is_closed())
    }
}

fn leads(held: &SessionStatus) -> bool {
    matches!(held.role, Role::Source { .. })
}
