//! Tells a host behind address translation from a second process with its credential, such as a cloned machine's.
//!
//! Both call from an address that the book lacks. The host is whichever process answers at the book's address. So each
//! endpoint names itself in its handshakes by a random number, and a caller from elsewhere is compared with that process.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Instant;

use quinn_proto::ConnectionHandle;
use statite_sky::ProcessId;

use super::Endpoint;
use super::lifecycle::CloseReason;
use super::review::Verdict;
use super::timing::{ADDRESS_TIMEOUT, RECHECK_ADDRESS_EVERY};
use crate::identity::Identity;
use crate::link::Stage;
use crate::rejection::Rejection;
use crate::tls::{self, Instance};
use crate::trust::Invalid;
use crate::version::Versions;

/// The process that last made a handshake at a host's address in the book.
#[derive(Clone, Copy)]
pub(super) struct Listed {
    address: SocketAddr,
    instance: Instance,
    /// When that handshake began. The process was running after this.
    since: Instant,
}

#[derive(Debug, PartialEq)]
enum Caller {
    Listed,
    /// Another process has answered at the book's address since it called.
    Duplicate,
    /// Nobody has answered there since it called.
    Unchecked,
}

impl Caller {
    fn judge(instance: Instance, called_at: Instant, listed: Option<Listed>) -> Self {
        match listed {
            Some(it) if it.instance == instance => Self::Listed,
            Some(it) if called_at <= it.since => Self::Duplicate,
            _ => Self::Unchecked,
        }
    }
}

impl Endpoint {
    /// Whoever has a host's credential can connect in its name, and it is then not dialled. So if it is connected only
    /// from elsewhere, this makes a handshake with its address in the book, and reports any rejection.
    pub fn check_address(&mut self, host: ProcessId) {
        let Some(route) = self.routes.get(&self.peer_for(host)).filter(|it| it.current().is_some()) else {
            return;
        };
        let address = self.address_of(host);
        if route.open.iter().all(|&handle| Some(self.links.get(handle).quic.remote_address()) != address) {
            self.begin_check(host, Instant::now());
        }
    }

    /// The hosts from whose addresses a handshake has failed since the last call, as it would if their key were retired.
    /// Nothing about them has been proved.
    pub fn take_failed_callers(&mut self) -> BTreeSet<ProcessId> {
        std::mem::take(&mut self.failed_callers)
    }

    /// A host that lacks this one's key ends the handshake before it has shown its certificate.
    pub(super) fn note_failed_caller(&mut self, from: SocketAddr, why: &CloseReason) {
        let may_be_retired = matches!(
            why,
            CloseReason::Rejected(Rejection::Handshake(_) | Rejection::PeerCredential(Invalid::Retired))
        );
        if may_be_retired && !self.config.trust.retired.is_empty() {
            self.failed_callers.extend(self.config.book.processes_at(from));
        }
    }

    /// No version is offered, so neither end opens that connection or gives up another for it.
    fn begin_check(&mut self, host: ProcessId, now: Instant) {
        if let Ok(tls) = tls::dialling(&self.config, self.instance, Versions::NONE) {
            self.begin_handshake(host, tls, Stage::Checking { host, is_known: false }, now);
        }
    }

    /// A handshake with `host` has ended.
    pub(super) fn note_if_listed(&mut self, handle: ConnectionHandle, host: ProcessId, now: Instant) {
        let link = self.links.get(handle);
        let address = link.quic.remote_address();
        let is_listed = self.acceptor.is_some() && self.address_of(host) == Some(address);
        let Some(instance) = tls::peer_instance(&link.quic).filter(|_| is_listed) else { return };
        if self.listed.get(&host).is_none_or(|it| it.since <= link.since) {
            self.listed.insert(host, Listed { address, instance, since: link.since });
        }
        if matches!(link.stage, Stage::Checking { .. }) || self.is_connected(self.peer_for(host)) {
            self.review_by(now);
        }
    }

    /// A caller from elsewhere is admitted only once it has answered at its address too. If that is silent, the host may be
    /// running there, out of this one's reach.
    ///
    /// A connection that was admitted before the host's address changed stays until another process answers at the new one.
    pub(super) fn judge_address(
        &mut self,
        handle: ConnectionHandle,
        now: Instant,
    ) -> Result<Verdict, CloseReason> {
        let link = self.links.get(handle);
        let Some(Identity::Host(host)) = link.peer_info.as_ref().map(|it| it.certificate.identity) else {
            return Ok(Verdict::Admit);
        };
        let is_elsewhere = |it: &SocketAddr| self.acceptor.is_some() && *it != link.quic.remote_address();
        let Some(address) = self.address_of(host).filter(is_elsewhere) else { return Ok(Verdict::Admit) };
        let instance = tls::peer_instance(&link.quic).ok_or(CloseReason::Lost)?;
        let listed = self.listed.get(&host).copied().filter(|it| it.address == address);
        // It brings notice of a retirement, under a key that this host has missed. No handshake with its address can succeed.
        let is_only_endorsed =
            || link.peer_info.as_ref().is_some_and(|it| !self.config.trust.has_issued(&it.certificate));
        let refuse_at = (link.stage == Stage::Accepting).then_some(link.since + ADDRESS_TIMEOUT);
        match Caller::judge(instance, link.since, listed) {
            Caller::Listed => return Ok(Verdict::Admit),
            Caller::Duplicate => return Err(CloseReason::Duplicate),
            Caller::Unchecked if is_only_endorsed() => return Ok(Verdict::Admit),
            Caller::Unchecked if refuse_at.is_some_and(|at| at <= now) => return Err(CloseReason::Duplicate),
            Caller::Unchecked => {}
        }
        if link.check_address_at <= now {
            self.links.get_mut(handle).check_address_at = now + RECHECK_ADDRESS_EVERY;
            self.begin_check(host, now);
        }
        self.review_by(self.links.get(handle).check_address_at);
        Ok(if refuse_at.is_some() { Verdict::Wait } else { Verdict::Admit })
    }
}
