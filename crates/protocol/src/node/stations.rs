//! A host's dealings with stations. Only hosts in range of a site have connections to its stations, so each of those
//! relays for any other host.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Node;
use crate::wire::{FromStation, HostRequest, PeerBody, StationReport, ToStation};
use crate::{Action, End, HostId, SessionId, SiteName, StationId, StationList, Time};

/// How long a host is passed a station's answers after it last asked.
const RELAY_LIFE: Duration = Duration::from_secs(2);

/// The hosts that have lately asked a station about a session through this one, and when.
#[derive(Default)]
pub(super) struct Relayed(BTreeMap<(SessionId, StationId, HostId), Time>);

impl Node {
    pub(super) fn on_stations(&mut self, stations: StationList) {
        self.host.stations = stations;
        self.replicas.values_mut().for_each(|replica| replica.wake = Time::ZERO);
    }

    pub(super) fn relay_to_station(&mut self, now: Time, asker: HostId, to: StationId, message: ToStation) {
        if self.relayed.0.insert((message.session, to, asker), now).is_none() {
            self.relayed.0.retain(|_, asked_at| now.since(*asked_at) < RELAY_LIFE);
        }
        self.host.act(Action::SendToStation { to, message });
    }

    pub(super) fn on_station(&mut self, now: Time, from: StationId, message: FromStation) {
        let (session, report) = match message {
            FromStation::Record { session, report } => (session, *report),
            FromStation::Pong(session) => {
                self.tell_askers(now, session, from, || PeerBody::StationPong(from));
                return self.on_pong(now, session, from);
            }
            FromStation::Poll(poll) => return self.on_poll(now, from, *poll),
            FromStation::ForStation(number, message) => {
                let request = HostRequest::FromStation(from.number, message);
                let message = ToStation { session: SessionId::default(), request };
                return self.host.act(Action::SendToStation { to: StationId { number, ..from }, message });
            }
        };
        self.tell_askers(now, session, from, || PeerBody::FromStation(from, Box::new(report.clone())));
        if let Some(successor) = self.replicas.get(&session).and_then(|it| it.successor_awaiting_answers(now))
        {
            self.host.at(now, session).send(successor, PeerBody::FromStation(from, Box::new(report.clone())));
        }
        self.on_record(now, session, from, report, None);
    }

    fn tell_askers(&mut self, now: Time, session: SessionId, from: StationId, answer: impl Fn() -> PeerBody) {
        let askers = self.relayed.0.range((session, from, HostId(0))..=(session, from, HostId(u32::MAX)));
        for (&(.., asker), _) in askers.filter(|(_, asked_at)| now.since(**asked_at) < RELAY_LIFE) {
            self.host.at(now, session).send(asker, answer());
        }
    }

    pub(super) fn on_pong(&mut self, now: Time, session: SessionId, from: StationId) {
        if let Some(source) = self.replicas.get_mut(&session).and_then(|it| it.source.as_mut()) {
            source.on_pong(now, from);
        }
    }

    /// `None` unless this host has the session's log.
    pub(super) fn site_of(&self, session: SessionId) -> Option<SiteName> {
        let joined = self.replicas.get(&session).map(|it| it.member.consensus.spec.site);
        joined.or_else(|| self.recovered_replicas.get(&session).map(|it| it.metadata.spec.site))
    }

    /// Takes a station's answer, which has come directly or through `relay`.
    pub(super) fn on_record(
        &mut self,
        now: Time,
        session: SessionId,
        from: StationId,
        report: StationReport,
        relay: Option<HostId>,
    ) {
        self.on_facts_of_close(now, session, from, &report.record.facts);
        if self.site_of(session) != Some(from.site) {
            return;
        }
        if report.record.facts.end == End::Discarded && self.identity(session).is_some() {
            self.discarded.insert(session);
        }
        if let Some(replica) = self.replicas.get_mut(&session) {
            if let Some(source) = &mut replica.source {
                let is_routine = source.is_routine_answer(&replica.member, from, &report);
                source.on_record(&self.host.at(now, session), from, report, relay);
                replica.note_event(now, is_routine);
            } else {
                replica.handover.early_answers.insert(from, (now, report, relay));
            }
        } else if let Some(recovered) = self.recovered_replicas.get_mut(&session) {
            recovered.wake = now;
            recovered.station_facts.on_answer(from, report.record.facts);
        }
    }
}
