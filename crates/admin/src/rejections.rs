//! Passing rejections on between the sessions that share a state.
//!
//! Several of them can await the answer to one effect. If one has had it rejected and has gone on to later effects, no
//! other may call it, or the service could apply it after those. So only one of them calls at a time, and it first logs
//! the rejections that the others have had.

use std::collections::{BTreeMap, BTreeSet};

use statite_protocol::wire::{Caller, Request, Response, State, Wanted};
use statite_protocol::{
    Ancestor, EffectKey, Facts, HostId, Owner, PastRejections, Rejected, Seq, SessionId, SessionSpec, Tenure,
};

use super::{BEYOND_THE_API, Call, Operator, OperatorError, Records, Reply, SessionSurvey, Survey};

/// Why a session may not call its unanswered effects.
#[derive(Debug, thiserror::Error)]
pub enum CallError {
    #[error(
        "no host that answers has a confirmed log or tombstone of session {0}, which may have called them"
    )]
    Unrecorded(SessionId),
    #[error("not every session that has had this state is known, and some hosts do not answer")]
    Unlisted,
    #[error("session {0} has had rejections, and no longer knows of which effects")]
    Forgotten(SessionId),
    #[error("session {0}, which has the same state, may still call some of its effects")]
    StillCalled(SessionId),
    #[error("its source has not logged the rejections that other sessions with its state have had")]
    Unlogged,
    #[error(
        "another session with its state has had one of its effects rejected, and only an operator may tell it that"
    )]
    NeedsOperator,
}

impl CallError {
    /// Whether waiting will not settle it, unless hosts return.
    pub fn is_doubt(&self) -> bool {
        !matches!(self, Self::StillCalled(_) | Self::Unlogged)
    }
}

/// The effects that a session is to call, or would if it were restored.
pub struct Awaited {
    /// `None` if it has not been founded.
    session: Option<SessionId>,
    origin: SessionId,
    /// Each effect's number, and the session that made it.
    effects: Vec<(Seq, SessionId)>,
    /// The sessions that had the state before any of them was made.
    earlier: Vec<SessionId>,
    /// The session itself or the saved one, and the other ancestors.
    later: Vec<SessionId>,
}

impl Awaited {
    pub fn in_save_of(saved: SessionId, ancestors: &[Ancestor], numbers: &[Seq]) -> Self {
        let maker = |&number: &Seq| (number, EffectKey::of(number, saved, ancestors).session);
        let effects: Vec<_> = numbers.iter().map(maker).collect();
        let mut earlier: Vec<_> = ancestors.iter().map(|it| it.session).chain([saved]).collect();
        let origin = earlier[0];
        let first = earlier.iter().position(|&it| effects.first().is_some_and(|&(_, maker)| maker == it));
        let later = earlier.split_off(first.unwrap_or(earlier.len()));
        Self { session: None, origin, effects, earlier, later }
    }

    fn is_other(&self, session: SessionId) -> bool {
        Some(session) != self.session && !self.earlier.contains(&session)
    }
}

/// What the hosts that answer have of the sessions with one state.
pub struct Callers {
    all: Vec<Caller>,
    have_all_answered: bool,
}

impl Callers {
    pub fn rejections(&self, awaited: &Awaited) -> Vec<(Seq, Rejected)> {
        let rejection = |&(number, maker): &(Seq, SessionId)| {
            Some((number, self.all.iter().find_map(|it| it.rejections.of(it.session, number, maker))?))
        };
        awaited.effects.iter().filter_map(rejection).collect()
    }

    /// The newest owner that this session has recorded.
    pub fn owner_known_to(&self, session: SessionId) -> Option<Owner> {
        self.of(session).filter_map(|it| it.owner).max_by_key(|owner| owner.epoch)
    }

    /// The sessions that may have owned the state after this epoch.
    pub fn owners_after(&self, epoch: u64) -> BTreeSet<SessionId> {
        let records = self.all.iter().filter_map(|it| Some((it.session, it.owner?)));
        // The session that recorded the very next owner had the state before that.
        let owners = |(session, owner): (_, Owner)| {
            [(owner.epoch > epoch).then_some(owner.session), (owner.epoch > epoch + 1).then_some(session)]
        };
        records.flat_map(owners).flatten().collect()
    }

    /// Fails if there could be more than [`rejections`](Self::rejections) finds.
    pub fn check_complete(&self, awaited: &Awaited) -> Result<(), CallError> {
        let unrejected = self.unrejected(awaited);
        if unrejected.is_empty() {
            return Ok(());
        }
        let owners = self.all.iter().filter_map(|it| it.owner);
        let epochs: BTreeSet<_> = owners.clone().map(|owner| owner.epoch).collect();
        // A record is overwritten when the state returns to its session, and is lost with its disks.
        let are_all_named = epochs.last().is_none_or(|&last| last == epochs.len() as u64);
        if !are_all_named && !self.have_all_answered {
            return Err(CallError::Unlisted);
        }
        let unnamed = self.all.iter().filter(|_| !are_all_named).map(|it| it.session);
        let mut since: BTreeMap<_, _> = unnamed.chain(awaited.later.clone()).map(|it| (it, 0)).collect();
        for owner in owners {
            let epoch = since.entry(owner.session).or_default();
            *epoch = owner.epoch.max(*epoch);
        }
        for (session, epoch) in since.into_iter().filter(|&(session, _)| awaited.is_other(session)) {
            // A follower that lags may not have heard that the state had returned.
            let is_recent = |it: &Caller| {
                it.open.as_ref().is_none_or(|open| open.tenure == Tenure::Never)
                    || it.owner.map_or(0, |owner| owner.epoch) >= epoch
            };
            if !self.of(session).any(|it| it.is_confirmed && is_recent(it)) {
                return Err(CallError::Unrecorded(session));
            }
            let may_have = |it: &Caller| {
                unrejected
                    .iter()
                    .any(|&(number, _)| it.rejections.is_unsure_of(number, session != awaited.origin))
            };
            if self.of(session).any(may_have) {
                return Err(CallError::Forgotten(session));
            }
        }
        Ok(())
    }

    /// Fails if another session may yet call one of the effects, and have it rejected.
    fn check_alone(&self, awaited: &Awaited) -> Result<(), CallError> {
        let unrejected = self.unrejected(awaited);
        let sessions: BTreeSet<_> = self.all.iter().map(|it| it.session).collect();
        let owner = self.all.iter().filter_map(|it| it.owner).max_by_key(|owner| owner.epoch);
        for session in sessions.into_iter().filter(|&it| awaited.is_other(it)) {
            let newest = self.of(session).map(|it| it.owner.map(|owner| owner.epoch)).max().flatten();
            let recent = || self.of(session).filter(|it| it.owner.map(|owner| owner.epoch) == newest);
            let awaits = |it: &Caller| {
                let Some(open) = &it.open else { return false };
                unrejected.iter().any(|&(number, maker)| {
                    number > open.answered && EffectKey::of(number, session, &open.ancestors).session == maker
                })
            };
            let open = || recent().filter_map(|it| it.open.as_ref());
            let has_owned = open().any(|it| it.tenure != Tenure::Never);
            // Only its source can rule out a close, and the next owner starts without asking again.
            let may_call = open().any(|it| it.may_call)
                || (has_owned && open().any(|it| it.is_about_to_close))
                || (has_owned && !open().any(|it| it.has_lease))
                || owner.is_some_and(|it| it.session == session);
            if may_call && recent().all(awaits) {
                return Err(CallError::StillCalled(session));
            }
        }
        Ok(())
    }

    fn unrejected(&self, awaited: &Awaited) -> Vec<(Seq, SessionId)> {
        let rejected: BTreeMap<_, _> = self.rejections(awaited).into_iter().collect();
        awaited.effects.iter().copied().filter(|(number, _)| !rejected.contains_key(number)).collect()
    }

    fn of(&self, session: SessionId) -> impl Iterator<Item = &Caller> {
        self.all.iter().filter(move |it| it.session == session)
    }
}

impl Operator {
    pub fn callers(&mut self, survey: &Survey, origin: SessionId) -> Callers {
        let (hosts, mut silent) = (survey.answering_in(None), self.unrevoked_processes());
        let mut all = Vec::new();
        for (host, reply) in hosts.iter().zip(self.call_each(&hosts, &Call::Node(Request::Callers(origin)))) {
            if let Ok(Reply::Node(Response::Callers(callers))) = reply {
                silent.retain(|it| it != host);
                all.extend(callers);
            }
        }
        let records = self.read_records(Wanted::Copies(origin));
        for (session, facts) in records.sessions() {
            if all.iter().any(|it| it.session == session && (it.is_confirmed || it.open.is_some())) {
                continue;
            }
            // Any one station may be the only one that was told of the last rejection.
            let is_confirmed = records.is_closed_for_good(session)
                && !records.is_any_lost(session, &self.cluster.file)
                && records.all_at_its_site(session, |it| it.last_rejected.is_some());
            let rejections = PastRejections::unknown_through(facts.last_rejected.unwrap_or_default());
            all.push(Caller { session, owner: facts.owner, is_confirmed, rejections, open: None });
        }
        Callers { all, have_all_answered: silent.is_empty() }
    }

    /// A session can be saved with a rejection that it has yet to report. One that is restored from that goes on to later
    /// effects, so a restore of an earlier save must find it.
    pub fn record_rejections_in_save(&mut self, saved: &SessionSpec, last_rejected: Seq) {
        let (session, last_rejected) = (saved.id(), Some(last_rejected));
        let is_known = |records: Records| records.all_at_its_site(session, |it| it.last_rejected.is_some());
        if last_rejected > Some(Seq(0)) && is_known(self.read_records(Wanted::Sessions(vec![session]))) {
            self.record(saved.site, session, Facts { last_rejected, ..Facts::default() });
        }
    }

    /// Asks a stopped session's source to close it, once no other session may call its effects. A restore or a
    /// resumption looks for this close after it has recorded the next owner, and this looks for that owner after it has
    /// announced the close, so at least one sees the other.
    pub fn close_stopped(
        &mut self,
        source: HostId,
        session: &SessionSurvey,
        survey: &Survey,
        accepts_doubt: bool,
        close_as_announced: Request,
    ) -> Result<(), CallError> {
        let id = session.id();
        // The first look keeps a close that has to wait from holding the owner up with its announcements.
        for request in [Request::AnnounceClose(id), close_as_announced] {
            self.pass_rejections_to(id, session.origin(), survey, accepts_doubt)?;
            self.call_source(source, session, request).map_err(|_| CallError::Unlogged)?;
        }
        Ok(())
    }

    /// Prepares a session that does not own its state to call its effects, which it does once it is made the owner or
    /// is closing. With `accepts_doubt`, it is given the rejections that can be found, although there may be more.
    /// Repeat it until it succeeds or is in doubt.
    pub(super) fn pass_rejections_to(
        &mut self,
        session: SessionId,
        origin: SessionId,
        survey: &Survey,
        accepts_doubt: bool,
    ) -> Result<(), CallError> {
        let (source, status) = self.source_of(session).map_err(|_| CallError::Unlogged)?;
        let has_a_copy = !matches!(status.state, None | Some(State::Diverged(_)));
        if has_a_copy && status.unanswered_effects == 0 {
            return Ok(());
        }
        let Ok(Reply::Node(Response::Callers(held))) =
            self.call(source, &Call::Node(Request::Callers(origin)))
        else {
            return Err(CallError::Unlogged);
        };
        let own = held.into_iter().find(|it| it.session == session).ok_or(CallError::Unlogged)?;
        let Some(own) = own.open.filter(|it| !it.may_call && !it.to_call.is_empty()) else { return Ok(()) };
        let awaited =
            Awaited { session: Some(session), ..Awaited::in_save_of(session, &own.ancestors, &own.to_call) };
        let callers = self.callers(survey, origin);
        if !accepts_doubt {
            callers.check_complete(&awaited)?;
            callers.check_alone(&awaited)?;
        }
        let rejections = callers.rejections(&awaited);
        if rejections.is_empty() {
            return Ok(());
        }
        match self.call(source, &Call::Node(Request::LogRejections { session, rejections })) {
            Ok(Reply::Node(Response::Done)) => Ok(()),
            Err(OperatorError::Refused { reason, .. }) if reason == BEYOND_THE_API => {
                Err(CallError::NeedsOperator)
            }
            _ => Err(CallError::Unlogged),
        }
    }
}

#[cfg(test)]
mod tests {
    use statite_protocol::wire;

    use super::*;

    const ORIGINAL: SessionId = SessionId([1; 16]);

    /// The original has had effects 3 and 4 rejected, and has forgotten its rejections up to effect 2.
    #[test]
    fn only_the_effects_that_a_save_awaits_are_given_rejections_or_leave_it_in_doubt() {
        let rejected = Rejected::whole(500, Default::default());
        let kept = BTreeMap::from([3, 4].map(|effect| (Seq(effect), (&rejected, None::<SessionId>))));
        let rejections = wire::decode(&wire::encode(&(kept, Seq(2)))).unwrap();
        let original = Caller { session: ORIGINAL, owner: None, is_confirmed: true, rejections, open: None };
        let callers = Callers { all: vec![original], have_all_answered: true };
        let awaiting = |numbers: &[Seq]| Awaited::in_save_of(ORIGINAL, &[], numbers);

        assert_eq!(callers.rejections(&awaiting(&[Seq(2), Seq(3)])), [(Seq(3), rejected)]);
        assert!(matches!(callers.check_complete(&awaiting(&[Seq(2)])), Err(CallError::Forgotten(ORIGINAL))));
        assert!(
            [&[][..], &[Seq(3)]].iter().all(|numbers| callers.check_complete(&awaiting(numbers)).is_ok())
        );
    }
}
