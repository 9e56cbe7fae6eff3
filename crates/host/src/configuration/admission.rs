//! Whether this host knows enough of the configuration to serve anybody.
//!
//! It cannot be sure that it has every revocation, and cannot wait until it is, because it may be the only host left.
//! So it waits on evidence. One host's word holds it for a bounded time, since that host may be faulty or revoked.
//! The word of two holds it until it has caught up.
//!
//! A host that starts also waits a second for its neighbours. If it has no peer by then, it stops waiting.
//! Serving a client takes a majority, and therefore a peer, so when the first peer connects the host waits for that
//! one's version. Operators are served only while the host is also [in touch](super::contact).

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use statite_net::ProcessId;

/// How long a host that starts waits for its neighbours.
const NEIGHBOURS_TIMEOUT: Duration = Duration::from_secs(1);
/// How long one peer can hold a host that has just started.
const TIMEOUT_AT_START: Duration = Duration::from_secs(3);
/// How long one peer can hold a host that is serving. Its clients complain after 600 ms.
const TIMEOUT: Duration = Duration::from_millis(400);
/// After this long, a peer whose claim came to nothing can hold the host again, and a lone refusal that has not been
/// repeated no longer counts.
const FORGET_AFTER: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Admits {
    Everybody,
    /// For a moment, while versions are compared.
    OnlyHosts,
    /// Not even hosts, so that its crews replace it.
    Nobody,
}

pub(super) struct Admission {
    /// While starting: the neighbours that have not reported their version, and the deadline for them.
    neighbours: Option<(Vec<ProcessId>, Instant)>,
    /// Whether this host has compared versions with another since it started.
    has_compared: bool,
    /// Until then, the deadline for the first host that connected to report its version.
    first_report: Option<Instant>,
    /// Peers that may have revocations that this host lacks.
    ahead: BTreeSet<ProcessId>,
    /// Until when each may hold this host by itself. That is set once for each version that this host has, so that
    /// repeating a claim or reconnecting does not extend it.
    deadlines: BTreeMap<ProcessId, Instant>,
    /// Peers whose answers show that this host's key or credential is out of date, and when each last answered so.
    refusing: BTreeMap<ProcessId, Instant>,
    /// A station or a renewed host has said that the key of this host's credential is retired.
    is_key_retired: bool,
    admits: Admits,
    polled_at: Instant,
}

impl Admission {
    /// `neighbours` is `None` in a cluster whose file has never been signed.
    pub fn new(neighbours: Option<Vec<ProcessId>>, now: Instant) -> Self {
        let admits = if neighbours.is_some() { Admits::OnlyHosts } else { Admits::Everybody };
        let (has_compared, first_report, ahead, deadlines, refusing, is_key_retired) = <_>::default();
        let neighbours = neighbours.map(|it| (it, now + NEIGHBOURS_TIMEOUT));
        Self {
            neighbours,
            has_compared,
            first_report,
            ahead,
            deadlines,
            refusing,
            is_key_retired,
            admits,
            polled_at: now,
        }
    }

    /// As of the last [`poll`](Self::poll), or stricter.
    pub fn admits(&self) -> Admits {
        self.admits
    }

    pub fn is_starting(&self) -> bool {
        self.neighbours.is_some()
    }

    pub fn is_behind(&self, peer: ProcessId) -> bool {
        self.ahead.contains(&peer)
    }

    pub fn is_refused_by(&self, peer: ProcessId) -> bool {
        self.refusing.contains_key(&peer)
    }

    /// Whether two hosts or a notice of a retirement have shown that this one needs a newer credential or cluster file.
    pub fn is_shut_out(&self) -> bool {
        self.is_key_retired || are_two_hosts(self.refusing.keys())
    }

    pub fn set_key_retired(&mut self, is_retired: bool) {
        self.is_key_retired = is_retired;
    }

    /// A host of this cell has connected.
    pub fn on_connected(&mut self, now: Instant) {
        if !self.has_compared && self.first_report.is_none() {
            self.first_report = Some(now + TIMEOUT_AT_START);
            self.hold();
        }
    }

    pub fn on_report(&mut self, peer: ProcessId, is_ahead: bool, is_own_cell: bool, now: Instant) {
        let timeout = if self.has_compared && !self.is_starting() { TIMEOUT } else { TIMEOUT_AT_START };
        self.has_compared |= is_own_cell;
        self.neighbours.iter_mut().for_each(|(awaited, _)| awaited.retain(|&it| it != peer));
        if !self.ahead.remove(&peer) && self.deadlines.get(&peer).is_some_and(|&at| at + FORGET_AFTER < now) {
            self.deadlines.remove(&peer);
        }
        if is_ahead {
            self.ahead.insert(peer);
            if now < *self.deadlines.entry(peer).or_insert(now + timeout) {
                self.hold();
            }
        }
    }

    /// This host has taken all that `peer` has, or no longer needs to.
    pub fn on_caught_up_with(&mut self, peer: ProcessId) {
        self.ahead.remove(&peer);
    }

    pub fn on_new_version(&mut self) {
        self.deadlines.retain(|peer, _| self.ahead.contains(peer));
    }

    pub fn on_refused(&mut self, peer: ProcessId, now: Instant) {
        // Otherwise a faulty peer that has long gone would let the next one shut this host out by itself.
        if !self.is_shut_out() {
            self.refusing.retain(|_, &mut at| now < at + FORGET_AFTER);
        }
        self.refusing.insert(peer, now);
    }

    pub fn retain_refusals(&mut self, counts: impl Fn(ProcessId) -> bool) {
        self.refusing.retain(|&peer, _| counts(peer));
    }

    /// A host that `lacks_own_issuer` knows from its credential that its configuration is out of date.
    pub fn poll(&mut self, now: Instant, lacks_own_issuer: bool) {
        let (awaited, overdue): (Vec<_>, Vec<_>) = self.ahead.iter().partition(|it| now < self.deadlines[it]);
        self.polled_at = now;
        self.first_report.take_if(|_| self.has_compared);
        let is_waiting = !awaited.is_empty() || self.first_report.is_some_and(|until| now < until);
        let is_free = !is_waiting && !lacks_own_issuer && !are_two_hosts(self.ahead.iter());
        self.neighbours.take_if(|(silent, until)| is_free && (silent.is_empty() || *until <= now));
        self.admits = if self.is_shut_out() || are_two_hosts(overdue.into_iter()) {
            Admits::Nobody
        } else if is_free && !self.is_starting() {
            Admits::Everybody
        } else {
            Admits::OnlyHosts
        };
    }

    pub fn deadline(&self) -> Option<Instant> {
        let now = self.polled_at;
        let peers = self.ahead.iter().map(|it| self.deadlines[it]);
        peers
            .chain(self.first_report)
            .chain(self.neighbours.as_ref().map(|it| it.1))
            .filter(|&at| now < at)
            .min()
    }

    fn hold(&mut self) {
        if self.admits == Admits::Everybody {
            self.admits = Admits::OnlyHosts;
        }
    }
}

/// The processes of one host count once.
fn are_two_hosts<'a>(peers: impl Iterator<Item = &'a ProcessId>) -> bool {
    let mut hosts = peers.map(|it| it.host);
    hosts.next().is_some_and(|first| hosts.any(|it| it != first))
}

#[cfg(test)]
mod tests {
    use statite_net::HostId;

    use super::*;

    fn host(number: u32) -> ProcessId {
        HostId(number).into()
    }

    fn admits_at(admission: &mut Admission, now: Instant) -> Admits {
        admission.poll(now, false);
        admission.admits()
    }

    /// A host whose one neighbour has the same version.
    fn serving(now: Instant) -> Admission {
        let mut admission = Admission::new(Some(vec![host(1)]), now);
        admission.on_connected(now);
        admission.on_report(host(1), false, true, now);
        assert_eq!(admits_at(&mut admission, now), Admits::Everybody);
        admission
    }

    #[test]
    fn one_peer_holds_a_host_once_however_often_it_claims_to_be_ahead() {
        let now = Instant::now();
        let mut admission = serving(now);
        admission.on_report(host(2), true, true, now);
        assert_eq!(admission.admits(), Admits::OnlyHosts);
        admission.on_caught_up_with(host(2));
        admission.on_report(host(2), true, true, now + TIMEOUT);
        assert_eq!(admits_at(&mut admission, now + TIMEOUT), Admits::Everybody);
        admission.on_report(host(2), true, true, now + 2 * TIMEOUT);
        assert_eq!(admission.admits(), Admits::Everybody);
    }

    #[test]
    fn two_peers_that_are_ahead_hold_a_host_until_it_has_caught_up() {
        let now = Instant::now();
        let mut admission = serving(now);
        [2, 3].into_iter().for_each(|it| admission.on_report(host(it), true, true, now));
        assert_eq!(admits_at(&mut admission, now + 1000 * TIMEOUT), Admits::Nobody);
        admission.on_caught_up_with(host(2));
        assert_eq!(admits_at(&mut admission, now + 1000 * TIMEOUT), Admits::Everybody);
    }

    #[test]
    fn a_refusal_from_long_ago_does_not_help_one_peer_to_shut_a_host_out() {
        let start = Instant::now();
        let (mut admission, now) = (serving(start), start + FORGET_AFTER);
        admission.on_refused(host(2), start);
        admission.on_refused(host(3), now);
        assert_eq!(admits_at(&mut admission, now), Admits::Everybody);
        admission.on_refused(host(2), now);
        admission.on_refused(host(3), now + 2 * FORGET_AFTER);
        assert_eq!(admits_at(&mut admission, now + 2 * FORGET_AFTER), Admits::Nobody);
    }

    #[test]
    fn a_first_peer_that_never_reports_holds_a_host_for_a_bounded_time() {
        let start = Instant::now();
        let (mut admission, now) = (Admission::new(Some(vec![host(1)]), start), start + NEIGHBOURS_TIMEOUT);
        assert_eq!(admits_at(&mut admission, now), Admits::Everybody);
        admission.on_connected(now);
        assert_eq!(admits_at(&mut admission, now), Admits::OnlyHosts);
        admission.on_connected(now + TIMEOUT_AT_START);
        assert_eq!(admits_at(&mut admission, now + TIMEOUT_AT_START), Admits::Everybody);
    }
}
