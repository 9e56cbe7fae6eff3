//! What a station knows of parked sessions, whose hosts may be anywhere in the sky. None of it is stored.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Station, StationAction};
use crate::wire::{FromStation, HostRequest, PARKED_REPORT_EVERY};
use crate::{Digest, SessionId, Time};

/// By then a parked session has reported, or has given up on its stations and come back to the site.
const REPORTS_WITHIN: Duration = PARKED_REPORT_EVERY.saturating_mul(2);

#[derive(Default)]
pub(super) struct ParkedSessions {
    reported_at: BTreeMap<SessionId, Time>,
    /// When a host first listed its sessions, and a digest of the open ones that an earlier station had and this lacked.
    first_listed_at: Option<Time>,
    lacked: Option<Digest>,
}

impl ParkedSessions {
    pub fn on_request(&mut self, now: Time, session: SessionId, request: &HostRequest) {
        match request {
            HostRequest::Parked => _ = self.reported_at.insert(session, now),
            HostRequest::Note { .. } => _ = self.reported_at.remove(&session),
            _ => {}
        }
    }

    pub fn forget_silent(&mut self, now: Time) {
        self.reported_at.retain(|_, at| now.since(*at) < REPORTS_WITHIN);
    }
}

impl<P: Clone> Station<P> {
    pub fn is_parked(&self, now: Time, session: SessionId) -> bool {
        self.parked.reported_at.get(&session).is_some_and(|&at| now.since(at) < REPORTS_WITHIN)
    }

    pub(super) fn locate(&mut self, now: Time, to: P, session: SessionId) {
        let Some(crew) = self.records.get(&session).and_then(|it| it.facts.crew.as_ref()) else { return };
        let (hosts, is_parked) = (crew.voters.clone(), self.is_parked(now, session));
        self.answer(
            session,
            StationAction::Send { to, message: FromStation::Crew { session, hosts, is_parked } },
        );
    }

    /// See [`Poll::open_sessions`](crate::wire::Poll::open_sessions).
    pub(super) fn open_sessions_if_any_is_parked(&self) -> Option<Digest> {
        (!self.parked.reported_at.is_empty()).then(|| self.digest_of_open_sessions())
    }

    fn digest_of_open_sessions(&self) -> Digest {
        let open = self.refill.watched().filter(|it| self.records[it].facts.name_held().is_some());
        open.fold(Digest::default(), |digest, session| digest.chain(&session.0))
    }

    /// Takes what a host remembers of other stations' polls, once its own sessions have been recorded.
    pub(super) fn compare_open_sessions(&mut self, now: Time, remembered: Option<Digest>) {
        self.parked.first_listed_at.get_or_insert(now);
        if remembered.is_some_and(|it| it != self.digest_of_open_sessions()) {
            self.parked.lacked = remembered;
        }
    }

    pub(super) fn awaits_parked_sessions(&mut self, now: Time) -> bool {
        let is_new = self.parked.first_listed_at.is_some_and(|at| now.since(at) < REPORTS_WITHIN);
        self.parked.lacked = self.parked.lacked.filter(|&it| is_new && it != self.digest_of_open_sessions());
        self.parked.lacked.is_some()
    }
}
