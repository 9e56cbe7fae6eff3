//! The host's end of a connection that a station's clients share.
//!
//! A token is judged there as it would be on a connection of its own, and its client is reported to the endpoint's owner
//! in the same way.

use std::time::Instant;

use quinn_proto::ConnectionHandle;
use rustc_hash::FxHashMap;
use statite_sky::StationId;

use super::Endpoint;
use super::control::{Control, has_proved};
use super::timing::{AGREEMENT_TIMEOUT, PROOF_BURST, PROOF_INTERVAL};
use crate::certificate::Certificate;
use crate::event::{Event, Peer, Slot, TokenEvent};
use crate::identity::{Grant, Identity};
use crate::packing::split_slot;
use crate::tokens::{AboutToken, Admitted, Refusal};
use crate::trust::Invalid;

pub(super) type Place = (ConnectionHandle, Slot);

/// Where each token has been admitted, if that is anywhere.
#[derive(Default)]
pub(super) struct SharedClients(FxHashMap<Grant, Places>);

#[derive(Default)]
struct Places {
    all: Vec<Place>,
    /// `None` if a connection of the client's own has spoken since.
    spoke_last: Option<Place>,
}

impl SharedClients {
    pub fn contains(&self, peer: Peer) -> bool {
        matches!(peer, Peer::Client(grant) if self.0.contains_key(&grant))
    }

    pub fn hear(&mut self, grant: Grant, at: Option<Place>) {
        self.0.get_mut(&grant).into_iter().for_each(|places| places.spoke_last = at);
    }
}

impl Endpoint {
    /// The station on whose connection this client is now answered. A token is not enough to make such a connection.
    pub fn station_of(&self, client: Peer) -> Option<StationId> {
        self.station_at(self.place_of(client)?.0)
    }

    fn station_at(&self, handle: ConnectionHandle) -> Option<StationId> {
        match self.links.get(handle).peer_info.as_ref()?.certificate.identity {
            Identity::Station(station) => Some(station),
            _ => None,
        }
    }

    /// Where a client is answered, unless that is on a connection of its own.
    pub(super) fn place_of(&self, client: Peer) -> Option<Place> {
        let Peer::Client(grant) = client else { return None };
        self.shared_clients.0.get(&grant)?.spoke_last
    }

    /// For either end.
    pub(super) fn deliver_shared_datagrams(&mut self, handle: ConnectionHandle, from: Peer, now: Instant) {
        let (host, stamp) = (self.process_of(from), self.stamp);
        while let Some(message) = self.links.get_mut(handle).next_datagram() {
            let Some((slot, bytes)) = split_slot(message) else { continue };
            if slot == Slot::OWN {
                self.events.push(Event::Datagram { from, bytes, stamp });
            } else if let Some(host) = host {
                self.events.push(Event::Token { slot, host, event: TokenEvent::Datagram { bytes, stamp } });
            } else if let Some(admitted) =
                self.links.get_mut(handle).shared.as_mut().and_then(|it| it.admitted.get_mut(&slot))
            {
                admitted.heard_at = now;
                self.shared_clients.hear(admitted.grant, Some((handle, slot)));
                self.events.push(Event::Datagram { from: Peer::Client(admitted.grant), bytes, stamp });
            } else {
                self.send_control(handle, &Control::Token(slot, AboutToken::Unknown));
            }
        }
    }

    pub(super) fn on_request_about_token(&mut self, place: Place, request: AboutToken, now: Instant) {
        match request {
            AboutToken::Proof { certificate, signature } => {
                _ = self.on_proof(place, &certificate, &signature, now)
            }
            AboutToken::Closed => self.release(place),
            _ => {}
        }
    }

    /// A proof that is false, too early or for another site gets no answer.
    fn on_proof(
        &mut self,
        place @ (handle, slot): Place,
        bytes: &[u8],
        signature: &[u8],
        now: Instant,
    ) -> Option<()> {
        let (station, link) = (self.station_at(handle)?, self.links.get_mut(handle));
        let shared = link.shared.as_mut().filter(|it| it.next_proof_at <= now + PROOF_BURST)?;
        shared.next_proof_at = shared.next_proof_at.max(now) + PROOF_INTERVAL / 2;
        let certificate = Certificate::parse(bytes).filter(|it| has_proved(it, signature, &link.quic))?;
        let grant = match certificate.identity {
            Identity::Client(grant) if grant.site == station.site => grant,
            _ => return None,
        };
        let verdict =
            self.config.trust.check_issuer(&certificate).and_then(|()| self.check_still_valid(&certificate));
        let waits_since = match verdict {
            Err(Invalid::Expired(_)) => Some(self.links.get(handle).since),
            _ => certificate.expires.map(|_| self.bound_at),
        };
        if waits_since.is_some_and(|it| now < it + AGREEMENT_TIMEOUT)
            && self.config.shared.agreed_time().is_none()
        {
            return None;
        }

        let is_renewal = self.shared_clients.0.get(&grant).is_some_and(|it| it.all.contains(&place));
        if verdict.is_err() || !is_renewal {
            self.release(place);
        }
        if verdict.is_ok() {
            self.shared_clients.0.entry(grant).or_default().all.extend((!is_renewal).then_some(place));
            self.review_by(
                self.expiry(&certificate, now).into_iter().fold(now + self.config.idle_timeout, Instant::min),
            );
            let admitted = Admitted { grant, certificate, checked_at: now, heard_at: now };
            self.links.get_mut(handle).shared.as_mut()?.admitted.insert(slot, admitted);
        }
        let refusal = verdict.err().map(|it| Refusal { is_final: it.is_final(), why: it.to_string() });
        let answer = AboutToken::Verdict { hash: blake3::hash(bytes).into(), refusal };
        self.send_control(handle, &Control::Token(slot, answer));
        Some(())
    }

    fn check_still_valid(&self, certificate: &Certificate) -> Result<(), Invalid> {
        match certificate.expires {
            _ if self.config.trust.has_revoked(certificate) => Err(Invalid::Revoked),
            Some(end) if certificate.has_expired(self.config.shared.time()) => Err(Invalid::Expired(end)),
            _ => Ok(()),
        }
    }

    /// Forgets the tokens that are idle or no longer valid. A client that speaks again is asked for a proof, and so
    /// learns why.
    pub(super) fn review_admitted(&mut self, handle: ConnectionHandle, now: Instant) {
        let ends_at = |Admitted { certificate, checked_at, heard_at, .. }: &Admitted| {
            let is_issued =
                *checked_at > self.authority_removed_at || self.config.trust.has_issued(certificate);
            let end = self
                .expiry(certificate, now)
                .into_iter()
                .fold(*heard_at + self.config.idle_timeout, Instant::min);
            (is_issued && self.check_still_valid(certificate).is_ok() && now < end).then_some(end)
        };
        let admitted = self.links.get(handle).shared.iter().flat_map(|it| &it.admitted);
        for (slot, end) in Vec::from_iter(admitted.map(|(&slot, it)| (slot, ends_at(it)))) {
            match end {
                Some(end) => self.review_by(end),
                None => self.release((handle, slot)),
            }
        }
        let kept = self.links.get_mut(handle).shared.iter_mut().flat_map(|it| it.admitted.values_mut());
        kept.for_each(|it| it.checked_at = now);
    }

    pub(super) fn release_all(&mut self, handle: ConnectionHandle) {
        let slots = self.links.get(handle).shared.iter().flat_map(|it| it.admitted.keys().copied());
        Vec::from_iter(slots).into_iter().for_each(|slot| self.release((handle, slot)));
    }

    fn release(&mut self, place @ (handle, slot): Place) {
        let shared = self.links.get_mut(handle).shared.as_mut();
        let Some(Admitted { grant, .. }) = shared.and_then(|it| it.admitted.remove(&slot)) else { return };
        let places = self.shared_clients.0.entry(grant).or_default();
        places.all.retain(|&it| it != place);
        places.spoke_last.take_if(|it| *it == place);
        if places.all.is_empty() {
            self.shared_clients.0.remove(&grant);
            if !self.is_connected(Peer::Client(grant)) {
                self.events.push(Event::Disconnected(Peer::Client(grant)));
            }
        }
    }
}
