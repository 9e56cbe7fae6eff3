//! Whether this host is *in touch*: it has lately compared versions with a peer that it knew before.
//!
//! A host that has started, been frozen or been cut off may have missed the retirement of the key that it trusts. That
//! key's holder can pass for an operator or for any host, except by the host's [`LastingKey`]. So a host stores its peers'
//! lasting keys while it is in touch, and only a signature by one of those brings it back in touch.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant, SystemTime};

use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use statite_cluster::gossip::{Challenge, Proof};
use statite_net::{HostId, LastingKey, LastingPublicKey};

use crate::clock::Clock;

/// How long one comparison keeps a host in touch.
const VALID_FOR: Duration = Duration::from_secs(60);
/// The same for a SIGHUP. It is enough to save the sessions of the last host that is left.
const VALID_AFTER_RELOAD: Duration = Duration::from_secs(3600);
/// With this much time left, the neighbours have missed two challenges, and other hosts are tried.
const SEARCH_WITH_LEFT: Duration = Duration::from_secs(48);
/// A running host is polled every second.
const FROZEN_AFTER: Duration = Duration::from_millis(2500);
/// A host asks its peers for the keys of others until it has this many, so that it does not depend on its neighbours.
const WANTED_KEYS: usize = 64;
/// Two rounds of challenges, in which a host that knew no keys learns those that its neighbours know.
const COLLECT_FOR: Duration = Duration::from_secs(13);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct KnownPeers {
    /// This host's key when it stored the others. Once it has been issued a new credential, its peers may have too.
    own: LastingPublicKey,
    keys: BTreeMap<HostId, LastingPublicKey>,
}

pub(super) struct Contact {
    id: HostId,
    key: LastingKey,
    known: BTreeMap<HostId, LastingPublicKey>,
    is_stored: bool,
    /// Set when a host that knew no keys learns its first.
    collecting_until: Option<Instant>,
    nonce: [u8; 16],
    nonce_made_at: Instant,
    /// The peers that have signed the nonce with the key that is known for them.
    proven: BTreeSet<HostId>,
    in_touch_until: Instant,
    polled_at: Instant,
    /// An `Instant` does not show that the machine was suspended.
    clock: Clock,
    suspended_at_poll: Duration,
}

impl Contact {
    pub fn new(id: HostId, key: LastingKey, stored: Option<KnownPeers>, now: Instant) -> Self {
        let known = stored.filter(|it| it.own == key.public()).map(|it| it.keys).unwrap_or_default();
        let (nonce, proven) = (rand::random(), BTreeSet::new());
        Self {
            id,
            key,
            known,
            is_stored: true,
            collecting_until: None,
            nonce,
            nonce_made_at: now,
            proven,
            in_touch_until: now,
            polled_at: now,
            clock: Clock::start(SystemTime::UNIX_EPOCH),
            suspended_at_poll: Duration::ZERO,
        }
    }

    pub fn is_in_touch(&self, now: Instant) -> bool {
        now < self.in_touch_until && !self.was_frozen(now)
    }

    pub fn needs_search(&self, now: Instant) -> bool {
        self.in_touch_until <= now + SEARCH_WITH_LEFT
    }

    pub fn known(&self) -> impl Iterator<Item = HostId> {
        self.known.keys().copied()
    }

    pub fn is_proven(&self, peer: HostId, now: Instant) -> bool {
        self.proven.contains(&peer) && !self.was_frozen(now)
    }

    /// Whether a peer could show who it is, and this host still needs it to.
    pub fn awaits_proof_from(&self, peer: HostId, now: Instant) -> bool {
        !self.is_in_touch(now) && self.known.contains_key(&peer) && !self.is_proven(peer, now)
    }

    pub fn challenge(&self) -> Challenge {
        let wanted_keys = WANTED_KEYS.saturating_sub(self.known.len()) as u8;
        Challenge { from: self.id, nonce: self.nonce, wanted_keys }
    }

    pub fn answer(&self, challenge: &Challenge) -> Proof {
        let known = self.known.iter().map(|(&host, &key)| (host, key));
        Proof::new(
            challenge,
            known.choose_multiple(&mut rand::rng(), challenge.wanted_keys.into()),
            &self.key,
        )
    }

    /// A host that knows no keys, as at its first start, has to believe the first peer that answers.
    pub fn on_proof(&mut self, peer: HostId, proof: Proof, now: Instant) {
        let is_known = self.known.get(&peer) == Some(&proof.key);
        if !(is_known || self.known.is_empty() || self.is_in_touch(now))
            || !proof.answers(self.id, self.nonce)
        {
            return;
        }
        let before = self.known.len();
        if before == 0 {
            self.collecting_until = Some(now + COLLECT_FOR);
        }
        self.known.insert(peer, proof.key);
        for (host, key) in
            proof.others.into_iter().filter(|it| it.0 != self.id).take(WANTED_KEYS.saturating_sub(before))
        {
            self.known.entry(host).or_insert(key);
        }
        self.is_stored &= is_known && self.known.len() == before;
        self.proven.insert(peer);
    }

    /// A connection in this peer's name has opened or closed, so the next message may be from somebody else.
    pub fn forget_proof_of(&mut self, peer: HostId) {
        self.proven.remove(&peer);
    }

    /// Whoever runs the machine has said that its cluster file and its credential are current.
    pub fn on_reloaded(&mut self, key: LastingKey, now: Instant) {
        self.poll(now, |_| false);
        self.is_stored &= key.public() == self.key.public();
        (self.key, self.in_touch_until) = (key, now + VALID_AFTER_RELOAD);
        self.renew_challenge(now);
    }

    /// For a host that has so far had nobody to hear of a change from.
    pub fn assume_in_touch(&mut self, now: Instant) {
        (self.polled_at, self.in_touch_until) = (now, now + VALID_FOR);
    }

    pub fn renew_challenge(&mut self, now: Instant) {
        (self.nonce, self.nonce_made_at) = (rand::random(), now);
        self.proven.clear();
    }

    pub fn poll(&mut self, now: Instant, has_caught_up_with: impl Fn(HostId) -> bool) {
        if self.was_frozen(now) {
            // Answers from before the freeze may be waiting in the socket.
            self.renew_challenge(now);
            self.in_touch_until = now;
        }
        self.polled_at = self.polled_at.max(now);
        self.suspended_at_poll = self.clock.suspended();
        if self.proven.iter().any(|&it| has_caught_up_with(it)) {
            self.in_touch_until = self.nonce_made_at + VALID_FOR;
        }
    }

    /// The first few keys are not stored, or a host that lost power just then would depend on those few of its `peers`.
    pub fn take_unstored(&mut self, now: Instant, peers: usize) -> Option<KnownPeers> {
        if self.known.len() < peers.min(WANTED_KEYS) && self.collecting_until.is_some_and(|it| now < it) {
            return None;
        }
        let was_stored = std::mem::replace(&mut self.is_stored, true);
        (!was_stored).then(|| KnownPeers { own: self.key.public(), keys: self.known.clone() })
    }

    fn was_frozen(&self, now: Instant) -> bool {
        self.polled_at + FROZEN_AFTER <= now
            || self.suspended_at_poll + FROZEN_AFTER <= self.clock.suspended()
    }
}

#[cfg(test)]
mod tests {
    use statite_net::{ClusterKey, Credential};

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn start(id: u32, credential: &Credential, stored: Option<KnownPeers>, now: Instant) -> Contact {
        Contact::new(HostId(id), LastingKey::of(credential), stored, now)
    }

    fn compare(host: &mut Contact, peer: &Contact, now: Instant) -> bool {
        host.on_proof(peer.id, peer.answer(&host.challenge()), now);
        host.poll(now, |_| true);
        host.is_in_touch(now)
    }

    fn pair(now: Instant) -> [Contact; 2] {
        let [mut host, peer] =
            [0, 1].map(|id| start(id, &ClusterKey::generate().host(HostId(id)), None, now));
        assert!(!host.is_in_touch(now) && compare(&mut host, &peer, now));
        [host, peer]
    }

    #[test]
    fn after_a_start_a_renewed_or_introduced_peer_counts_and_a_new_certificate_in_its_name_does_not() {
        let (key, now) = (ClusterKey::generate(), Instant::now());
        let credentials = [0, 1, 2].map(|id| key.host(HostId(id)));
        let [mut host, mut peer, far] = [0, 1, 2].map(|id| start(id, &credentials[id as usize], None, now));
        assert!(compare(&mut peer, &far, now) && compare(&mut host, &peer, now));
        let stored = host.take_unstored(now, 2);
        let counts = |peer| compare(&mut start(0, &credentials[0], stored.clone(), now), &peer, now);
        assert!(counts(far) && counts(start(1, &key.renew(&credentials[1], None), None, now)));
        assert!(![1, 7].into_iter().any(|id| counts(start(id, &key.host(HostId(id)), None, now))));
    }

    #[test]
    fn the_first_key_is_not_stored_until_others_have_had_time_to_arrive() {
        let now = Instant::now();
        let [mut host, _] = pair(now);
        assert!(host.take_unstored(now, 4).is_none());
        assert!(host.take_unstored(now + COLLECT_FOR, 4).is_some());
    }

    #[test]
    fn after_a_freeze_it_takes_a_new_answer_and_all_that_the_peer_has() {
        let began = Instant::now();
        let ([mut host, peer], now) = (pair(began), began + FROZEN_AFTER);
        let waiting = peer.answer(&host.challenge());
        assert!(!host.is_in_touch(now));
        for _ in 0..2 {
            host.on_proof(peer.id, waiting.clone(), now);
            host.poll(now, |_| true);
        }
        host.on_proof(peer.id, peer.answer(&host.challenge()), now);
        host.poll(now, |_| false);
        assert!(!host.is_in_touch(now) && compare(&mut host, &peer, now));
    }

    #[test]
    fn a_suspension_counts_as_a_freeze() {
        let now = Instant::now();
        let [mut host, _] = pair(now);
        host.clock = host.clock.after_suspension(2 * FROZEN_AFTER);
        assert!(!host.is_in_touch(now));
    }

    #[test]
    fn a_host_that_is_cut_off_is_out_of_touch_after_a_minute() {
        let began = Instant::now();
        let [mut host, _] = pair(began);
        let in_touch = (1..100).map(|it| began + it * SECOND).take_while(|&now| {
            host.poll(now, |_| true);
            host.is_in_touch(now)
        });
        assert_eq!(in_touch.count(), 59);
    }
}
