//! Whether the peer of a connection may use it.
//!
//! TLS shows only that an authority issued the peer's certificate. The rest is checked here: when the handshake
//! ends, when the certificate expires, and whenever the time, the trust or a credential changes.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Instant;

use quinn_proto::ConnectionHandle;

use super::Endpoint;
use super::lifecycle::CloseReason;
use super::timing::{AGREEMENT_TIMEOUT, ASK_AGAIN_AFTER};
use crate::address::Plane;
use crate::certificate::Certificate;
use crate::config::Config;
use crate::identity::Identity;
use crate::link::{Link, PeerInfo, Stage};
use crate::rejection::Rejection;
use crate::socket::Socket;
use crate::tls;
use crate::trust::Invalid;

#[derive(PartialEq)]
pub(super) enum Verdict {
    Admit,
    /// The connection stays open, but carries only control messages.
    Wait,
}

impl Endpoint {
    pub(super) fn on_handshake(&mut self, handle: ConnectionHandle, now: Instant) -> Result<(), CloseReason> {
        let certificate = tls::peer_certificate(&self.links.get(handle).quic).ok_or(CloseReason::Lost)?;
        if let Identity::Host(host) = certificate.identity
            && !self.config.trust.has_revoked(&certificate)
        {
            self.note_if_listed(handle, host, now);
        }
        let link = self.links.get_mut(handle);
        if let Stage::Checking { is_known, .. } = &mut link.stage {
            *is_known = true;
        }
        let Some(version) = tls::agreed_version(&link.quic) else {
            let mismatch = Rejection::Version { theirs: String::new(), ours: self.config.versions };
            // The accepting end closes the connection and names its versions. The dialling end waits for that.
            return if link.stage == Stage::Accepting {
                Err(CloseReason::Rejected(mismatch))
            } else {
                Ok(())
            };
        };
        // TLS used the authorities that were trusted when the handshake began, and one may have been removed since.
        if link.since <= self.authority_removed_at {
            self.config.trust.check_issuer(&certificate).map_err(invalid)?;
        }
        link.peer_info =
            Some(PeerInfo { certificate, version, has_told_time: false, renewal_checked_at: None });
        if tls::is_shared(&link.quic) {
            link.share(now);
        }
        self.review_link(handle, now)
    }

    pub(super) fn review_by(&mut self, at: Instant) {
        self.review_at = Some(self.review_at.map_or(at, |earlier| earlier.min(at)));
    }

    pub(super) fn review_if_due(&mut self, now: Instant) {
        let changes = self.config.shared.changes();
        if std::mem::replace(&mut self.changes_seen, changes) != changes {
            self.take_updates(now);
            self.review_by(now);
        }
        if self.review_at.take_if(|at| *at <= now).is_some() {
            let first = self.events.len();
            self.end_links_if(now, |endpoint, handle| endpoint.review_link(handle, now).err());
            // A connection that was held back until now may have envelopes waiting on it.
            self.open_envelopes(first);
        }
    }

    fn review_link(&mut self, handle: ConnectionHandle, now: Instant) -> Result<(), CloseReason> {
        let link = self.links.get(handle);
        let Some(peer_info) = &link.peer_info else { return Ok(()) };
        let (verdict, asks_time) = (self.judge(link, peer_info, now)?, self.wants_time_from(peer_info));
        let (is_open, renews) = (matches!(link.stage, Stage::Open(_)), link.renewal_pending);
        if let Some(end) = self.expiry(&peer_info.certificate, now) {
            self.review_by(end);
        }
        let verdict = if verdict == Verdict::Admit { self.judge_address(handle, now)? } else { verdict };
        if asks_time || renews || verdict == Verdict::Wait {
            self.review_by(now + ASK_AGAIN_AFTER);
        }
        if asks_time {
            self.ask_time(handle, now);
        }
        if renews {
            self.present_renewal(handle);
        }
        self.prove_next_token(handle, now);
        self.review_admitted(handle, now);
        if verdict == Verdict::Admit && !is_open { self.open(handle, now) } else { Ok(()) }
    }

    pub(super) fn expiry(&self, certificate: &Certificate, now: Instant) -> Option<Instant> {
        now.checked_add(certificate.expires?.duration_since(self.config.shared.time()).ok()?)
    }

    fn judge(&self, link: &Link, peer_info: &PeerInfo, now: Instant) -> Result<Verdict, CloseReason> {
        let (shared, certificate) = (&self.config.shared, &peer_info.certificate);
        if self.config.trust.has_revoked(certificate) {
            return Err(invalid(Invalid::Revoked));
        }
        crate::version::require_current(&self.config, certificate.identity, peer_info.version)
            .map_err(CloseReason::Rejected)?;
        let is_new = !matches!(link.stage, Stage::Open(_));
        if self.config.plane == Plane::Bulk && shared.holds_bulk() {
            return if is_new { Ok(Verdict::Wait) } else { Err(CloseReason::Lost) };
        }
        let Some(end) = certificate.expires else { return Ok(Verdict::Admit) };
        let is_unsure = shared.agreed_time().is_none();
        // A host that seems to have expired is asked the time first, or a wrong time could never be put right.
        let may_wait = is_new && (is_unsure || self.other_clock(certificate).is_some());
        let is_starting_host = self.acceptor.is_some() && now < self.bound_at + AGREEMENT_TIMEOUT;
        match certificate.has_expired(shared.time()) {
            true if may_wait && now < link.since + AGREEMENT_TIMEOUT => Ok(Verdict::Wait),
            true => Err(invalid(Invalid::Expired(end))),
            false if is_new && is_unsure && is_starting_host => Ok(Verdict::Wait),
            false => Ok(Verdict::Admit),
        }
    }

    /// A host asks every host once, so that it knows the time before it has to check a token's expiry. Others ask
    /// those whose credentials expire.
    fn wants_time_from(&self, peer_info: &PeerInfo) -> bool {
        let (is_host, expires) = (self.acceptor.is_some(), peer_info.certificate.expires.is_some());
        let is_unsure = || self.config.shared.agreed_time().is_none();
        self.other_clock(&peer_info.certificate).is_some()
            && ((!peer_info.has_told_time && (expires || (is_host && self.config.plane == Plane::Live)))
                || (expires && is_unsure()))
    }

    fn take_updates(&mut self, now: Instant) {
        let (updates, mut new) = (self.config.shared.updates(), self.config.clone());
        if let Some((book, trust)) = updates.cluster {
            (new.book, new.trust) = (book, trust);
        }
        new.credential = updates
            .credential
            .filter(|it| it.identity() == new.credential.identity())
            .unwrap_or(new.credential);
        let is_renewed = new.credential != self.config.credential;
        if (is_renewed || new.trust != self.config.trust)
            && let Err(error) = self.configure_tls(&new)
        {
            return tracing::error!(%error, "cannot use the new credential or authorities, so the old ones stay");
        }
        let old = std::mem::replace(&mut self.config, new);
        self.follow_address_family(now);
        if is_renewed {
            self.links
                .handles()
                .into_iter()
                .for_each(|handle| self.links.get_mut(handle).renewal_pending = true);
        }
        if old.trust.authorities.iter().any(|it| !self.config.trust.authorities.contains(it)) {
            self.authority_removed_at = now;
            let trust = Arc::clone(&self.config.trust);
            self.end_links_if(now, |endpoint, handle| {
                let peer_info = endpoint.links.get(handle).peer_info.as_ref()?;
                trust.check_issuer(&peer_info.certificate).err().map(invalid)
            });
        }
    }

    /// An IPv4 socket cannot dial an IPv6 address. A caller that chose no address of its own moves to a socket that can dial
    /// both, and makes its connections again.
    fn follow_address_family(&mut self, now: Instant) {
        let (old, new) = (self.config.bind, self.config.book.caller_address());
        if self.acceptor.is_some() || old != (Ipv4Addr::UNSPECIFIED, 0).into() || old == new {
            return;
        }
        match Socket::bind(new) {
            Ok(socket) => {
                self.end_links_if(now, |_, _| Some(CloseReason::Lost));
                (self.socket, self.config.bind) = (socket, new);
            }
            Err(error) => {
                tracing::warn!(%error, "cannot open an IPv6 socket, so hosts with such addresses are out of reach")
            }
        }
    }

    fn configure_tls(&mut self, config: &Config) -> Result<(), tls::Error> {
        let dialling = tls::dialling(config, self.instance, config.versions)?;
        if let Some(acceptor) = &mut self.acceptor {
            acceptor.set_tls(tls::accepting(config, self.instance)?);
        }
        self.dialling = dialling;
        Ok(())
    }

    fn end_links_if(
        &mut self,
        now: Instant,
        why: impl Fn(&mut Self, ConnectionHandle) -> Option<CloseReason>,
    ) {
        for handle in self.links.handles() {
            // Opening one connection can close others.
            if self.links.contains(handle)
                && let Some(why) = why(self, handle)
            {
                self.end(handle, why, now);
            }
        }
    }
}

fn invalid(why: Invalid) -> CloseReason {
    CloseReason::Rejected(Rejection::PeerCredential(why))
}
