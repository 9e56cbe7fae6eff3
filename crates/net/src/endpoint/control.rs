//! Control messages between endpoints, for comparing clocks, renewing credentials, and proving tokens on a shared
//! connection. They are datagrams, so a request is repeated until it is answered.

use std::cmp::Reverse;
use std::time::{Duration, Instant, SystemTime};

use quinn_proto::{Connection, ConnectionHandle};
use serde::{Deserialize, Serialize};

use super::Endpoint;
use super::timing::{LEAST_RENEWAL_INTERVAL, LONGEST_ROUND_TRIP, RECHECK_TIME_EVERY};
use crate::certificate::Certificate;
use crate::clocks::{Reading, Report};
use crate::event::Slot;
use crate::identity::Identity;
use crate::keys::Credential;
use crate::link::{PeerInfo, Stage};
use crate::tls;
use crate::tokens::AboutToken;

const CLOCKS_RECHECKED: usize = 4;

#[derive(Serialize, Deserialize)]
pub(super) enum Control {
    WhatTime {
        /// The asker's uptime, which is sent back.
        asked: Duration,
        clock: SystemTime,
    },
    Time {
        asked: Duration,
        clock: SystemTime,
        agreed: Option<SystemTime>,
    },
    /// The sender's new certificate, and its key's signature of this connection's challenge.
    Renew {
        certificate: Vec<u8>,
        signature: Vec<u8>,
    },
    /// With the hash of the certificate that was accepted.
    Renewed([u8; 32]),
    Token(Slot, AboutToken),
}

impl Endpoint {
    pub(super) fn ask_time(&mut self, handle: ConnectionHandle, now: Instant) {
        // A clock that is set before 1970 cannot be encoded, and its machine is the one that needs an answer.
        let clock = self.config.shared.own_clock().time.max(SystemTime::UNIX_EPOCH);
        self.send_control(handle, &Control::WhatTime { asked: now - self.bound_at, clock });
    }

    /// While the time is in doubt, asks the hosts that connected last. Asking all would keep idle connections open.
    pub(super) fn recheck_time(&mut self, now: Instant) {
        if now < self.recheck_time_at {
            return;
        }
        self.recheck_time_at = now + RECHECK_TIME_EVERY;
        if self.config.shared.doubts_time() {
            let mut handles = self.links.handles();
            let is_other_host = |it: &PeerInfo| self.other_clock(&it.certificate).is_some();
            handles.retain(|&handle| self.links.get(handle).peer_info.as_ref().is_some_and(is_other_host));
            handles.sort_by_key(|&handle| Reverse(self.links.get(handle).since));
            handles.into_iter().take(CLOCKS_RECHECKED).for_each(|handle| self.ask_time(handle, now));
            self.review_by(self.recheck_time_at);
        }
    }

    pub(super) fn present_renewal(&mut self, handle: ConnectionHandle) {
        if let Some((certificate, signature)) = prove(&self.config.credential, &self.links.get(handle).quic) {
            self.send_control(handle, &Control::Renew { certificate, signature });
        }
    }

    pub(super) fn handle_control(&mut self, handle: ConnectionHandle, now: Instant) {
        for bytes in std::mem::take(&mut self.links.get_mut(handle).control) {
            match postcard::from_bytes(&bytes) {
                Ok(Control::WhatTime { asked, clock }) => {
                    let peer_info = self.links.get(handle).peer_info.as_ref();
                    if peer_info.is_some_and(|it| self.other_clock(&it.certificate).is_some()) {
                        self.config.shared.on_time_question(clock);
                    }
                    let (clock, agreed) =
                        (self.config.shared.own_clock().time, self.config.shared.agreed_time());
                    self.send_control(handle, &Control::Time { asked, clock, agreed });
                }
                Ok(Control::Time { asked, clock, agreed }) => {
                    let round_trip = self.bound_at.elapsed().checked_sub(asked);
                    if round_trip.is_some_and(|it| it <= LONGEST_ROUND_TRIP) {
                        self.on_time(handle, clock, agreed);
                    }
                }
                Ok(Control::Renew { certificate, signature }) => {
                    self.on_renewal(handle, &certificate, &signature, now)
                }
                Ok(Control::Renewed(hash))
                    if blake3::hash(self.config.credential.certificate.bytes()) == hash =>
                {
                    self.links.get_mut(handle).renewal_pending = false;
                }
                Ok(Control::Token(slot, about)) => self.on_token(handle, slot, about, now),
                Ok(Control::Renewed(_)) | Err(_) => {}
            }
        }
    }

    fn on_time(&mut self, handle: ConnectionHandle, clock: SystemTime, agreed: Option<SystemTime>) {
        let Some(host) =
            self.links.get(handle).peer_info.as_ref().and_then(|it| self.other_clock(&it.certificate))
        else {
            return;
        };
        // Later arithmetic must not overflow.
        if clock.max(agreed.unwrap_or(clock)) > SystemTime::UNIX_EPOCH + Duration::from_secs(1 << 40) {
            return;
        }
        let peer_info = self.links.get_mut(handle).peer_info.as_mut().expect("it was there just now");
        peer_info.has_told_time = true;
        let (certificate, at) = (peer_info.certificate.clone(), Instant::now());
        let reading = |time| Reading { time, at };
        self.config.shared.on_time_report(Report {
            host,
            certificate,
            clock: reading(clock),
            agreed: agreed.map(reading),
        });
    }

    /// The host that holds this certificate, if its clock is independent of ours. Only other hosts' clocks count.
    pub(super) fn other_clock(&self, certificate: &Certificate) -> Option<statite_sky::HostId> {
        match (self.config.credential.identity(), certificate.identity) {
            (Identity::Host(own), Identity::Host(other)) if own.host == other.host => None,
            (_, Identity::Host(other)) => Some(other.host),
            _ => None,
        }
    }

    fn on_renewal(&mut self, handle: ConnectionHandle, certificate: &[u8], signature: &[u8], now: Instant) {
        let (link, trust) = (self.links.get_mut(handle), &self.config.trust);
        let Some(peer_info) = &mut link.peer_info else { return };
        if peer_info.renewal_checked_at.is_some_and(|at| now < at + LEAST_RENEWAL_INTERVAL) {
            return;
        }
        peer_info.renewal_checked_at = Some(now);
        let proved = Certificate::parse(certificate)
            .filter(|it| trust.has_issued(it) && has_proved(it, signature, &link.quic));
        if let Some(new) = proved.filter(|new| new.identity == peer_info.certificate.identity) {
            peer_info.certificate = new;
            self.review_by(now);
            self.send_control(handle, &Control::Renewed(blake3::hash(certificate).into()));
        }
    }

    fn on_token(&mut self, handle: ConnectionHandle, slot: Slot, about: AboutToken, now: Instant) {
        let Stage::Open(peer) = self.links.get(handle).stage else { return };
        match self.process_of(peer) {
            Some(host) => self.on_answer_about_token(handle, host, slot, about),
            None => self.on_request_about_token((handle, slot), about, now),
        }
    }

    /// Sends any bytes to a host as a control message, if it is connected. Only the fuzzer has a use for this.
    #[doc(hidden)]
    pub fn forge_control(&mut self, to: statite_sky::HostId, bytes: &[u8]) {
        if let Some(handle) = self.routes.get(&to.into()).and_then(|route| route.current()) {
            self.links.touch(handle).send_control(bytes);
        }
    }

    pub(super) fn send_control(&mut self, handle: ConnectionHandle, message: &Control) {
        // Encoding fails only for a clock that is set before 1970, and such a reading is useless anyway.
        if let Ok(bytes) = postcard::to_stdvec(message) {
            self.links.touch(handle).send_control(&bytes);
        }
    }
}

/// A certificate and a signature which show that this end of this connection has the credential.
pub(super) fn prove(credential: &Credential, quic: &Connection) -> Option<(Vec<u8>, Vec<u8>)> {
    let challenge = tls::renewal_challenge(quic, quic.side())?;
    Some((credential.certificate.bytes().to_vec(), credential.seed.sign(&challenge)))
}

pub(super) fn has_proved(certificate: &Certificate, signature: &[u8], quic: &Connection) -> bool {
    tls::renewal_challenge(quic, !quic.side()).is_some_and(|it| certificate.has_signed(&it, signature))
}

#[cfg(test)]
mod tests {
    use statite_sky::{CellId, HostId};

    use super::*;
    use crate::{AddressBook, ClusterKey, Config, HostAddress, Plane};

    #[test]
    fn a_renewal_that_was_signed_for_the_other_end_of_the_connection_is_not_taken() {
        let (key, id, any) = (ClusterKey::generate(), HostId(2), ([127, 0, 0, 1], 0).into());
        let bind =
            |book, own| Endpoint::bind(Config::new(any, Plane::Live, book, key.authority(), own)).unwrap();
        let (mut host, old) = (bind(AddressBook::default(), key.host(id)), key.operator());
        let (live, new) = (host.local_address(), key.renew(&old, None));
        let mut caller = bind(
            AddressBook::listing([HostAddress { host: id, cell: CellId::FIRST, live, bulk: live }]),
            old,
        );
        let give_up = Instant::now() + Duration::from_secs(25);
        let handle = loop {
            assert!(Instant::now() < give_up, "it never connected");
            caller.connect(id).unwrap();
            for endpoint in [&mut caller, &mut host] {
                endpoint.flush();
                endpoint.wait(Some(Instant::now() + Duration::from_millis(2)));
                endpoint.receive(&mut Vec::new());
            }
            if let Some(it) =
                host.links.handles().into_iter().find(|&it| host.links.get(it).peer_info.is_some())
            {
                break it;
            }
        };
        let (own_side, now) = (host.links.get(handle).quic.side(), Instant::now());
        for (side, at, is_taken) in [(own_side, now, false), (!own_side, now + LEAST_RENEWAL_INTERVAL, true)]
        {
            let challenge = tls::renewal_challenge(&host.links.get(handle).quic, side).unwrap();
            host.on_renewal(handle, new.certificate.bytes(), &new.seed.sign(&challenge), at);
            assert_eq!(
                host.links.get(handle).peer_info.as_ref().unwrap().certificate == new.certificate,
                is_taken
            );
        }
    }
}
