//! Making one session the [`Owner`] of a state, in place of whichever session owns it now.
//!
//! A state and the sessions restored from it have one owner at a time, and only the owner may run turns. The
//! next owner is recorded in the present owner's log or tombstones, and then at every station of both sessions' sites.
//! If those have lost their records, the hosts of the earlier owners that lead to it have to answer too.
//!
//! To restore or resume, an operator:
//!
//! 1. Founds the new session, if there is one. It runs no turn and sends no effect, so an owner is always a session
//!    that exists and can be asked.
//! 2. Finds the newest owner that any station, log or tombstone shows, and has it record who owns the next epoch. If it
//!    is open, that is a note in its log, which its source refuses unless the session is stopped. If it is closed, the
//!    record goes into those of its tombstones that answer, from which a station can be refilled.
//! 3. Writes the same record at every station of that owner's site and then of the new owner's, in order. A station
//!    keeps the first record of each epoch, so rivals meet at the first.
//! 4. Logs it in each other copy that has not started, so that a stalled operator cannot start that.
//! 5. Logs in the new owner the rejections that other sessions have had of its unanswered effects. An effect that was
//!    rejected must not be called again, since it would be applied after later ones. Each owner since the effect was
//!    made must show a confirmed log or tombstone, or be closed with no such rejection at any of its stations. If the
//!    records skip an epoch, every host must answer.
//! 6. Logs the record in the new owner, which runs.
//!
//! If the operator stops halfway, the owner is a session that is not running, and a later operator can take the state
//! from it in the same way.
//!
//! ## When stations have lost their records
//!
//! The tombstones then decide who owns a closed session's state. They are written one at a time in the order of their
//! hosts, and a write that is found half done is finished first. Every last voter must answer, and neither an empty
//! disk nor a copied tombstone has a vote. Without a confirmed log or a committed close, every host must answer, and
//! none may show a copy that can run or is lost.

use std::collections::BTreeSet;
use std::thread;
use std::time::{Duration, Instant};

use statite_protocol::wire::{Request, Response, State, StationRequest, Tombstone, Trace, Wanted};
use statite_protocol::{Crew, Facts, HostId, MemberId, Owner, SessionId, SiteName, StationId};
use statite_sky::ProcessId;

use super::{CREW, Call, CallError, Operator, OperatorError, Records, Reply, SessionSurvey, Survey};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const SURVEY_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// Long enough for an election, and for the new source to load the session.
const DECISION_TIME: Duration = Duration::from_secs(20);

/// Where the search for a state's owner starts.
pub struct Search<'a> {
    pub survey: &'a Survey,
    /// A session that has had the state, preceded by its ancestors, oldest first.
    pub lineage: Vec<SessionId>,
    /// That session's site.
    pub site: SiteName,
    /// The operator promises that an owner which cannot be asked will never run.
    pub is_vouched_for: bool,
    /// The new owner may call effects that another session may have had rejected.
    pub accepts_doubtful_effects: bool,
}

impl Search<'_> {
    fn copies_in(&self, state: State) -> impl Iterator<Item = SessionId> {
        let copies = self.survey.sessions().into_iter().filter(|copy| copy.origin() == self.lineage[0]);
        copies.filter(move |copy| copy.state() == Some(&state)).map(|copy| copy.id())
    }

    fn site_of(&self, records: &Records, session: SessionId) -> Option<SiteName> {
        let held = || self.survey.get(session).map(|it| it.status().site);
        let given = || (self.lineage.last() == Some(&session)).then_some(self.site);
        records.get(session).and_then(|facts| facts.label).map(|it| it.site).or_else(held).or_else(given)
    }
}

#[derive(Debug, thiserror::Error)]
pub enum OwnerError {
    /// No host can confirm that the session has stopped. If `silent` is empty, no host has any record of it.
    #[error("session {session} could still run")]
    CouldRun { session: SessionId, silent: Vec<ProcessId> },
    /// Every tombstone is a copy of one that was lost, and may have named a later owner.
    #[error("session {0} is closed, but its hosts have lost their records of who has had its state since")]
    RecordsLost(SessionId),
    #[error("session {session} does not give up the state: {cause}")]
    Kept { session: SessionId, cause: OperatorError },
    #[error(
        "the hosts of session {0} have not recorded who owns its state; see `statite session show`, and try again"
    )]
    Undecided(SessionId),
    #[error("session {0} has been closed meanwhile, and does not run. Keep any save of its state")]
    Closed(SessionId),
    #[error("session {0} has taken the state over first")]
    Overtaken(SessionId),
    #[error("{}", OperatorError::StationNeeded(*.0))]
    SilentStation(StationId),
    #[error("{}", OperatorError::NoStations(*.0))]
    NoStations(SiteName),
    #[error(transparent)]
    Effects(#[from] CallError),
}

/// What the hosts that answer have recorded about who owns one session's state.
struct Ownership {
    session: SessionId,
    owner: Option<Owner>,
    /// A log has committed `owner`, or a majority of the last voters have it on disk.
    is_settled: bool,
    /// No record of a later owner can have been lost.
    is_whole: bool,
    /// Some host has its tombstone, if only a copy.
    is_closed: bool,
    /// Every station of its site has its close. They would have any later owner too, so its hosts need not answer.
    is_closed_for_good: bool,
    arbiter: Arbiter,
    /// Hosts that have to answer before the arbiter can be trusted, and do not.
    silent: Vec<ProcessId>,
}

/// Who records a session's next owner.
enum Arbiter {
    /// Its members, of which the source decides.
    Log(Vec<ProcessId>),
    /// Those of its last voters that have its tombstone, in a fixed order.
    Tombstones(Vec<ProcessId>),
    Nobody,
}

impl Operator {
    /// Fails as [`take_ownership`](Self::take_ownership) would if too few hosts answer, so that a caller can
    /// check before it does any work.
    pub fn check_owner(&mut self, search: &Search) -> Result<(), OwnerError> {
        let records = self.read_records(Wanted::Copies(search.lineage[0]));
        let (owner, _) = self.find_owner(search, &records, None)?;
        let site = search.site_of(&records, owner.session).filter(|_| !search.is_vouched_for);
        let silent = records.silent().into_iter().find(|station| Some(station.site) == site);
        silent.map_or(Ok(()), |station| Err(OwnerError::SilentStation(station)))
    }

    /// Once this succeeds, no other session with the state runs a turn until `new_owner` has given it up in turn.
    /// After a failure or a crash halfway, nobody may own it, and any session can still take it.
    pub fn take_ownership(&mut self, search: &Search, new_owner: SessionId) -> Result<(), OwnerError> {
        let (give_up, mut asked_for, mut discarded) = (self.give_up_after(DECISION_TIME), None, None);
        // The owner that was last asked to record the next, and whether its record is whole.
        let mut asked = None;
        loop {
            let records = self.read_records(Wanted::Copies(search.lineage[0]));
            let (owner, record) = self.find_owner(search, &records, Some(new_owner))?;
            let is_owner_already = owner.session == new_owner;
            let next =
                if is_owner_already { owner } else { Owner { epoch: owner.epoch + 1, session: new_owner } };
            if is_owner_already && owner.epoch == 0 {
                return Ok(());
            }
            // Commands that asked again could take the state from each other for ever.
            if !is_owner_already && *asked_for.get_or_insert(next.epoch) < next.epoch {
                return Err(OwnerError::Overtaken(owner.session));
            }
            // A closed session that awaits a recovery has no source, but the tombstones that it leaves can record this.
            let is_closed = |it: &SessionSurvey| !it.is_open() && matches!(record.arbiter, Arbiter::Nobody);
            if let Some(closed) = search.survey.get(record.session).filter(is_closed)
                && discarded.replace(record.session) != Some(record.session)
            {
                self.discard(&closed).map_err(|cause| OwnerError::Kept { session: record.session, cause })?;
                continue;
            }
            if !is_owner_already {
                asked = Some((owner.session, record.is_whole));
            }
            // If no host can record it, the search succeeded only because the operator vouched that the owner
            // will never run.
            let is_recorded = is_owner_already
                || matches!(record.arbiter, Arbiter::Nobody)
                || self.record_owner(&record, next)?;
            if is_recorded {
                // A session that is only suspended has its own record already, and is resumed without the stations.
                if !is_owner_already || record.owner != Some(next) {
                    // A record takes time to become durable, so it is usually the next search that finds it.
                    let former = asked.filter(|_| asked_for == Some(next.epoch));
                    self.record_at_stations(search, &records, former.unwrap_or((new_owner, false)), next)?;
                }
                // A stalled command may be about to start one of these, on the strength of a record that has been lost.
                for unstarted in search.copies_in(State::Restoring).filter(|&it| it != new_owner) {
                    self.tell_owner(search.survey, unstarted, next, give_up)?;
                }
                // Only now has the last owner stopped calling the service.
                self.await_rejections(search, next, give_up)?;
                return match self.tell_owner(search.survey, new_owner, next, give_up)? {
                    Arbiter::Log(_) => Ok(()),
                    Arbiter::Tombstones(_) | Arbiter::Nobody => Err(OwnerError::Closed(new_owner)),
                };
            }
            wait_until(give_up, record.session)?;
        }
    }

    /// The stations are asked one at a time and in order, so that rivals meet at the first. From then on no backup of the
    /// former owner can run, and they refuse its notes unless its confirmed log `has_agreed`.
    fn record_at_stations(
        &mut self,
        search: &Search,
        records: &Records,
        (former, has_agreed): (SessionId, bool),
        next: Owner,
    ) -> Result<(), OwnerError> {
        let new_site = search.site_of(records, next.session);
        for session in [former, next.session] {
            let Some(site) = search.site_of(records, session) else { continue };
            let origin = Some(search.lineage[0]).filter(|&it| it != session);
            let logged_epoch = if has_agreed && session == former { next.epoch } else { 0 };
            // A command that failed halfway may have told only some stations of an earlier takeover.
            let mut all = takeovers_at(records, site);
            all.push((session, Facts { origin, owner: Some(next), logged_epoch, ..Facts::default() }));
            let request = StationRequest::Record(all);
            let ensure_recorded = |records: &Records| match records.silent().first() {
                Some(&station) if Some(site) == new_site || !search.is_vouched_for => {
                    Err(OwnerError::SilentStation(station))
                }
                _ => Ok(()),
            };
            let mut written = Records::default();
            for station in self.stations_at(site) {
                let answer = self.ask_for_records(&[station], request.clone());
                if let Some(other) = answer.get(session).and_then(|it| it.owner).filter(|&it| it != next) {
                    return Err(OwnerError::Overtaken(other.session));
                }
                ensure_recorded(&answer)?;
                written.append(answer);
            }
            ensure_recorded(&self.without_restarted(written))?;
        }
        Ok(())
    }

    fn await_rejections(&mut self, search: &Search, next: Owner, give_up: Instant) -> Result<(), OwnerError> {
        let Search { survey, lineage, accepts_doubtful_effects, .. } = search;
        loop {
            let Err(error) =
                self.pass_rejections_to(next.session, lineage[0], survey, *accepts_doubtful_effects)
            else {
                return Ok(());
            };
            if let Some(later) =
                self.read_ownership(survey, next.session).owner.filter(|it| it.epoch > next.epoch)
            {
                return Err(OwnerError::Overtaken(later.session));
            }
            if error.is_doubt() || Instant::now() >= give_up {
                return Err(error.into());
            }
            thread::sleep(POLL_INTERVAL);
        }
    }

    /// Returns who has recorded it.
    fn tell_owner(
        &mut self,
        survey: &Survey,
        session: SessionId,
        owner: Owner,
        give_up: Instant,
    ) -> Result<Arbiter, OwnerError> {
        let (mut newer, mut surveyed_at) = (None, Instant::now());
        loop {
            // Its source may be on a host that was silent at first.
            if surveyed_at.elapsed() > SURVEY_AGAIN_AFTER {
                (newer, surveyed_at) = (self.survey().ok(), Instant::now());
            }
            let record = self.read_ownership(newer.as_ref().unwrap_or(survey), session);
            if self.record_owner(&record, owner)? {
                return Ok(record.arbiter);
            }
            wait_until(give_up, session)?;
        }
    }

    /// Follows the records from one owner to the next, until one names no later owner.
    fn find_owner(
        &mut self,
        search: &Search,
        records: &Records,
        new_owner: Option<SessionId>,
    ) -> Result<(Owner, Ownership), OwnerError> {
        // Stations that have restarted may have a close, and have forgotten the silent owner that came after it.
        let none = Records::default();
        let closes = if self.gaps(search.survey, records).is_empty() { records } else { &none };
        let (mut owner, give_up) =
            (self.first_owner(search, records, closes, new_owner), self.give_up_after(DECISION_TIME));
        loop {
            if let Some(site) = search.site_of(records, owner.session) {
                self.ensure_site_has_stations(site).or(Err(OwnerError::NoStations(site)))?;
            }
            let record = self.read_ownership(search.survey, owner.session).given(closes);
            let later = record.owner.filter(|later| later.epoch > owner.epoch);
            let is_in_doubt = record.is_in_doubt();
            // Its records cannot be read, so it may be the next owner, and it runs again if its disks return.
            let lost = search.copies_in(State::Lost).find(|_| !record.is_whole && !search.is_vouched_for);
            // A majority settles it, but one of those disks may be lost and the other put back.
            if let Some(later) =
                later.filter(|it| record.is_settled && record.is_closed && Some(it.session) == new_owner)
            {
                let _ = self.record_owner(&record, later);
            }
            match later {
                Some(later) if record.is_settled || (is_in_doubt && search.is_vouched_for) => owner = later,
                // `Resume` checks separately whether the new owner's own recovered log is complete.
                None if new_owner == Some(owner.session) => return Ok((owner, record)),
                _ if is_in_doubt && !search.is_vouched_for => {
                    if record.is_closed && record.silent.is_empty() {
                        return Err(OwnerError::RecordsLost(record.session));
                    }
                    return Err(OwnerError::CouldRun { session: record.session, silent: record.silent });
                }
                // The operator who began this change may have crashed. Complete it first, or a concurrent
                // operator could take the same epoch.
                Some(later) if self.record_owner(&record, later)? => owner = later,
                Some(_) => wait_until(give_up, record.session)?,
                None if let Some(session) = lost => {
                    return Err(OwnerError::CouldRun { session, silent: Vec::new() });
                }
                None => return Ok((owner, record)),
            }
        }
    }

    /// The newest owner that any surveyed session has committed. Starting there avoids asking the hosts of
    /// earlier owners.
    fn first_owner(
        &mut self,
        Search { survey, lineage, .. }: &Search,
        records: &Records,
        closes: &Records,
        new_owner: Option<SessionId>,
    ) -> Owner {
        let copies = survey.sessions().into_iter().filter(|copy| copy.origin() == lineage[0]);
        let inspections = copies.flat_map(|copy| {
            let call = Call::Node(Request::Inspect(copy.id()));
            copy.processes().into_iter().map(move |process| (process, call.clone()))
        });
        let visible = self.call_all(inspections).into_iter().filter_map(|reply| match reply {
            Ok(Reply::Node(Response::Trace(Trace::Held { owner, .. }))) => owner,
            _ => None,
        });
        let newest_visible = visible.max_by_key(|owner| owner.epoch);
        // A restored session that never became the owner knows of none, so its ancestors are asked.
        let mut newest_first =
            lineage.iter().rev().map(|&session| self.read_ownership(survey, session).given(closes));
        let of_lineage = newest_first.find(|record| {
            record.owner.is_some() || (record.is_in_doubt() && new_owner != Some(record.session))
        });
        let start = match of_lineage {
            Some(Ownership { owner: Some(owner), is_settled: true, .. }) => owner,
            Some(Ownership { session, owner, .. }) => {
                Owner { epoch: owner.map_or(0, |unsettled| unsettled.epoch.saturating_sub(1)), session }
            }
            None => Owner { epoch: 0, session: lineage[0] },
        };
        // Last, so that a copy which has closed meanwhile is not missed.
        let recorded = records.sessions().into_values().filter_map(|facts| facts.owner);
        let newest = recorded.chain(newest_visible).chain(self.newest_anywhere(survey, lineage[0]));
        newest.fold(start, |best, owner| if owner.epoch > best.epoch { owner } else { best })
    }

    /// The newest owner that any host shows to have had the state. The records that lead to a closed one may have been
    /// lost, by a forced close or with a disk, and its epoch must not be given out twice.
    fn newest_anywhere(&mut self, survey: &Survey, origin: SessionId) -> Option<Owner> {
        let replies = self.call_each(&survey.answering_in(None), &Call::Node(Request::NewestOwner(origin)));
        let owners = replies.into_iter().filter_map(|reply| match reply {
            Ok(Reply::Node(Response::Owner(Some((session, owner))))) if owner.session == session => {
                Some(owner)
            }
            // A record of a successor may be half written, but only the owner before that one makes it.
            Ok(Reply::Node(Response::Owner(Some((session, next))))) => {
                Some(Owner { epoch: next.epoch.saturating_sub(1), session })
            }
            _ => None,
        });
        owners.max_by_key(|owner| owner.epoch)
    }

    fn read_ownership(&mut self, survey: &Survey, session: SessionId) -> Ownership {
        let traces = self.traces(survey, session);
        // A host shows its tombstone from memory.
        let with_owner =
            traces.iter().filter(|(_, trace)| ending(trace).is_some_and(|it| it.owner.is_some()));
        let unstored = self.with_unstored_tombstones(&Vec::from_iter(with_owner.map(|&(host, _)| host)));
        Ownership::of(session, &traces, &unstored, &self.unrevoked_processes())
            .with(&self.former_hosts(), &traces)
    }

    /// Every host that may once have been in the cluster. One that has left the sky has been revoked, or held nothing.
    fn former_hosts(&self) -> BTreeSet<HostId> {
        let (file, in_sky) = (&self.cluster.file, (0..self.cluster.sky.host_count()).map(HostId));
        &(&in_sky.collect() - &BTreeSet::from_iter(file.book.host_ids())) | &file.revoked.hosts
    }

    /// A revoked host can no longer take part in any session with these.
    pub(super) fn unrevoked_processes(&self) -> Vec<ProcessId> {
        let mut everyone = self.cluster.file.book.processes();
        everyone.retain(|process| !self.cluster.file.revoked.hosts.contains(&process.host));
        everyone
    }

    /// Returns whether it is durable. If not, the record must be read again, since the session may have moved.
    fn record_owner(&mut self, record: &Ownership, owner: Owner) -> Result<bool, OwnerError> {
        let session = record.session;
        let is_done = |reply| match reply {
            Err(cause @ OperatorError::Refused { .. }) => Err(OwnerError::Kept { session, cause }),
            reply => Ok(matches!(reply, Ok(Reply::Node(Response::Done)))),
        };
        match &record.arbiter {
            Arbiter::Log(members) => {
                let replies = self.call_each(members, &Call::Node(Request::LogOwner { session, owner }));
                replies.into_iter().try_fold(false, |any, reply| Ok(is_done(reply)? || any))
            }
            // The voters are asked one at a time and in order, so that concurrent operators conflict at the
            // first and cannot split the vote.
            Arbiter::Tombstones(voters) => {
                let call = Call::Node(Request::StoreOwner { session, owner });
                voters.iter().try_fold(true, |all, &voter| Ok(all && is_done(self.call(voter, &call))?))
            }
            Arbiter::Nobody => Ok(false),
        }
    }
}

/// The takeovers to which the site's sessions have not agreed.
fn takeovers_at(records: &Records, site: SiteName) -> Vec<(SessionId, Facts)> {
    let sessions = records.sessions().into_iter();
    sessions
        .filter(|(session, it)| {
            it.is_taken_from(*session) && it.label.as_ref().is_some_and(|it| it.site == site)
        })
        .map(|(session, Facts { origin, owner, .. })| (session, Facts { origin, owner, ..Facts::default() }))
        .collect()
}

fn wait_until(give_up: Instant, session: SessionId) -> Result<(), OwnerError> {
    thread::sleep(POLL_INTERVAL);
    if Instant::now() < give_up { Ok(()) } else { Err(OwnerError::Undecided(session)) }
}

impl Ownership {
    fn of(
        session: SessionId,
        traces: &[(ProcessId, Trace)],
        unstored: &[ProcessId],
        everyone: &[ProcessId],
    ) -> Self {
        let tombstones = || traces.iter().filter_map(|(process, trace)| Some((*process, ending(trace)?)));
        let Some((process, _)) = tombstones().next() else { return Self::open(session, traces, everyone) };
        let crews = traces
            .iter()
            .filter_map(|(_, it)| if let Trace::Retired(it) = it { Some(&it.crew) } else { None });
        let crew: &Crew = crews.max_by_key(|crew| crew.since).expect("there is a tombstone");
        let host = |voter: MemberId| voter.host().in_cell(process.cell);
        let trace = |process| traces.iter().find(|(it, _)| *it == process).map(|(_, trace)| trace);
        let tombstone = |process| trace(process).and_then(ending);
        let mut voters: Vec<_> = crew.electors().map(host).collect();
        voters.sort();
        voters.dedup();
        if voters.iter().any(|&voter| matches!(trace(voter), Some(Trace::Held { .. }))) {
            // This voter has not learnt of the close yet, and until it does its log could still record an owner.
            let members = voters.into_iter().filter(|&it| matches!(trace(it), Some(Trace::Held { .. })));
            return Self {
                arbiter: Arbiter::Log(members.collect()),
                ..Self::open(session, traces, everyone)
            };
        }

        let owner = tombstones().filter_map(|(_, it)| it.owner).max_by_key(|owner| owner.epoch);
        let is_settled = crew.majority(|voter| {
            tombstone(host(voter)).is_some_and(|it| it.owner == owner) && !unstored.contains(&host(voter))
        });
        // As in a recovery, every voter must answer, since any one disk may be old. If no tombstone has the
        // log's final progress, or a majority of the disks are lost, or a voter has been removed from the cluster, a
        // later owner could be on any host, so every host must answer.
        let is_committed = tombstones().any(|(_, it)| it.progress.is_some());
        let is_whole = is_committed
            && crew.majority(|voter| tombstone(host(voter)).is_some())
            && voters.iter().all(|voter| everyone.contains(voter));
        let mut silent = silent_among(if is_whole { &voters } else { everyone }, traces);
        // Hosts that are cut off have not heard of the close, nor that they have been revoked or removed. A voter that
        // has lost its disk may have helped them to a new crew first.
        if !is_committed && crew.majority(|voter| tombstone(host(voter)).is_none()) {
            silent.extend(silent_among(&voters, traces).into_iter().filter(|it| !everyone.contains(it)));
        }
        voters.retain(|&voter| tombstone(voter).is_some());
        let arbiter = if voters.is_empty() { Arbiter::Nobody } else { Arbiter::Tombstones(voters) };
        Self {
            session,
            owner,
            is_settled,
            is_whole,
            is_closed: true,
            is_closed_for_good: false,
            arbiter,
            silent,
        }
    }

    fn open(session: SessionId, traces: &[(ProcessId, Trace)], everyone: &[ProcessId]) -> Self {
        let holders = traces.iter().filter_map(|(process, trace)| match trace {
            Trace::Held { progress, confirmed, owner, .. } => {
                Some((*process, progress.is_some(), *confirmed, *owner))
            }
            _ => None,
        });
        let owner = holders.clone().filter_map(|(.., owner)| owner).max_by_key(|owner| owner.epoch);
        // A recovered log may be old, and must not decide beside one that is known to be complete.
        let is_whole = holders.clone().any(|(_, _, confirmed, _)| confirmed);
        let members =
            holders.filter(|&(_, has_copy, confirmed, _)| if is_whole { confirmed } else { has_copy });
        let members: Vec<_> = members.map(|(process, ..)| process).collect();
        let arbiter = if members.is_empty() { Arbiter::Nobody } else { Arbiter::Log(members) };
        let silent = if is_whole { Vec::new() } else { silent_among(everyone, traces) };
        let is_closed =
            traces.iter().any(|(_, trace)| matches!(trace, Trace::Retired(it) if it.ending.is_some()));
        Self {
            session,
            owner,
            is_settled: true,
            is_whole,
            is_closed,
            is_closed_for_good: false,
            arbiter,
            silent,
        }
    }

    /// Any disk that answers may be old. So without a confirmed log or a committed close, the crew may have moved on to
    /// hosts that have left the cluster and have not heard of that, if there are enough of them to be its majority.
    fn with(mut self, former_hosts: &BTreeSet<HostId>, traces: &[(ProcessId, Trace)]) -> Self {
        let is_committed = traces.iter().filter_map(|(_, it)| ending(it)).any(|it| it.progress.is_some());
        if !self.is_whole
            && !is_committed
            && former_hosts.len() > CREW / 2
            && let Some((sign, _)) = traces.iter().find(|(_, it)| !matches!(it, Trace::Nothing))
        {
            let former = Vec::from_iter(former_hosts.iter().map(|it| it.in_cell(sign.cell)));
            self.silent.extend(silent_among(&former, traces));
            self.silent.sort();
            self.silent.dedup();
        }
        self
    }

    fn given(self, records: &Records) -> Self {
        let is_closed_for_good = records.is_closed_for_good(self.session);
        Self { is_closed_for_good, is_settled: self.is_settled || is_closed_for_good, ..self }
    }

    /// Whether the hosts that answer are too few to say what became of it.
    fn is_in_doubt(&self) -> bool {
        !self.is_closed_for_good && (matches!(self.arbiter, Arbiter::Nobody) || !self.silent.is_empty())
    }
}

/// The tombstone, if it has a vote.
fn ending(trace: &Trace) -> Option<&Tombstone> {
    match trace {
        Trace::Retired(tombstone) if tombstone.ending.is_some() && !tombstone.is_copy() => Some(tombstone),
        _ => None,
    }
}

fn silent_among(processes: &[ProcessId], traces: &[(ProcessId, Trace)]) -> Vec<ProcessId> {
    processes.iter().copied().filter(|process| traces.iter().all(|(other, _)| other != process)).collect()
}
