//! How a client reaches a session that is parked out of its range.
//!
//! A host in range that lacks the session asks the stations for its last crew, and asks those hosts to wake it. It tells
//! the client why it has to wait, for as long as they say so.

use std::time::Duration;

use super::Node;
use crate::wire::{Hello, HostRequest, PeerBody, Reason, Request, ToStation, WakeCause};
use crate::{Action, HostId, SessionId, StationId, Time};

const ASK_EVERY: Duration = Duration::from_millis(300);
const ANSWER_LIFE: Duration = Duration::from_millis(1200);

/// For one session that clients have lately asked this host for.
#[derive(Default)]
pub(super) struct Search {
    ask_at: Time,
    /// A client has waited for longer than a session that is not parked would have kept it.
    is_overdue: bool,
    reason: Option<(Reason, Time)>,
}

impl Node {
    /// For a hello to a session that has no member here. Returns what the client should be told.
    pub(super) fn search(
        &mut self,
        now: Time,
        session: SessionId,
        at: Option<StationId>,
        hello: &Hello,
    ) -> Option<Reason> {
        if self.searches.get(&session).is_none_or(|it| now >= it.ask_at) {
            let mut stations: Vec<_> = match at {
                Some(StationId { site, .. }) => {
                    self.host.stations.at(site).map(|number| StationId { site, number }).collect()
                }
                None => self.polls.stations().collect(),
            };
            stations.retain(|it| hello.unserved || self.polls.has_parked_sessions(now, it.site));
            if stations.is_empty() {
                return None;
            }
            self.searches.retain(|_, it| now < it.ask_at + ANSWER_LIFE);
            let search = self.searches.entry(session).or_default();
            (search.ask_at, search.is_overdue) = (now + ASK_EVERY, search.is_overdue || hello.unserved);
            for to in stations {
                let message = ToStation { session, request: HostRequest::Locate };
                self.host.act(Action::SendToStation { to, message });
            }
        }
        let (reason, heard_at) = self.searches.get(&session)?.reason.clone()?;
        (now.since(heard_at) < ANSWER_LIFE).then_some(reason)
    }

    /// A station's word that the session is parked stands only until its crew has had time to answer.
    pub(super) fn on_located(&mut self, now: Time, session: SessionId, hosts: Vec<HostId>, is_parked: bool) {
        let Some(search) = self.searches.get_mut(&session) else { return };
        if is_parked {
            search.reason.get_or_insert((Reason::Waking, now));
        }
        if search.is_overdue || search.reason.is_some() {
            let me = self.host.id;
            for host in hosts.into_iter().filter(|&host| host != me) {
                self.host.at(now, session).send(host, PeerBody::Wake(WakeCause::Client));
            }
        }
    }

    pub(super) fn on_wake(&mut self, now: Time, from: HostId, session: SessionId, cause: WakeCause) {
        let ctx = &mut self.host.at(now, session);
        let reason = match self.replicas.get_mut(&session) {
            Some(replica) => {
                replica.stay_awake(ctx, cause);
                replica.reason_to_wait()
            }
            None => (self.recovered_replicas.get(&session))
                .filter(|it| it.metadata.bounds.parked.is_some())
                .and_then(|it| it.reason.clone())
                .filter(|reason| *reason == Reason::Recovering),
        };
        if let Some(reason) = reason.filter(|_| cause == WakeCause::Client) {
            ctx.send(from, PeerBody::NotYet(reason));
        }
    }

    pub(super) fn on_not_yet(&mut self, now: Time, session: SessionId, reason: Reason) {
        self.searches.entry(session).and_modify(|search| search.reason = Some((reason, now)));
    }

    /// An operator can look at a parked session. To change it, it must run.
    pub(super) fn wake_for_operator(&mut self, now: Time, request: &Request) {
        if let Request::Wake(session)
        | Request::Move { session, .. }
        | Request::Close { session, .. }
        | Request::Resume { session, .. }
        | Request::Recover { session, .. }
        | Request::Bar { session, .. }
        | Request::Upgrade { session, .. }
        | Request::UpgradeFailingInputs { session, .. }
        | Request::LogOwner { session, .. }
        | Request::LogSaving { session, .. }
        | Request::LogRejections { session, .. }
        | Request::RememberSave(session)
        | Request::AnnounceClose(session)
        | Request::CloseAsAnnounced(session) = *request
            && let Some(replica) = self.replicas.get_mut(&session)
        {
            replica.stay_awake(&mut self.host.at(now, session), WakeCause::Operator);
        }
    }

    /// Has each parked member look at its host and its disk again.
    pub(super) fn poll_parked_members(&mut self) {
        let parked = self.replicas.iter().filter(|(_, it)| it.is_parked());
        for session in Vec::from_iter(parked.map(|(&session, _)| session)) {
            self.replicas.get_mut(&session).into_iter().for_each(|it| it.wake = Time::ZERO);
        }
    }
}
