//! Whether this host counts towards the majority that confirms or reads a change of the configuration.
//!
//! A host with an empty disk may have confirmed a change that it no longer has. So it counts only once it has all that
//! half of the hosts have, since every majority includes one of those.
//!
//! At its first start a host has confirmed nothing, and must count at once, or no cluster could begin. Its neighbours
//! tell the two apart: each disk gets a random id, and they remember the first that they have seen of each host.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use statite_cluster::Quorum;
use statite_cluster::gossip::{DiskId, Standing};
use statite_net::HostId;

const ASK_EVERY: Duration = Duration::from_millis(500);
const ASKED_AT_ONCE: usize = 8;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct DiskIds {
    own: DiskId,
    /// Some peer has known this host with another disk.
    is_replacement: bool,
    counts: bool,
    first_of_peers: BTreeMap<HostId, DiskId>,
}

pub(super) struct CatchUp {
    id: HostId,
    disks: DiskIds,
    is_stored: bool,
    /// The peers that have answered.
    heard: BTreeSet<HostId>,
    /// The peers that had nothing which this host lacks, and whether each counted then.
    compared: BTreeMap<HostId, bool>,
    ask_at: Instant,
}

impl CatchUp {
    pub fn new(id: HostId, stored: Option<DiskIds>, now: Instant) -> Self {
        let is_stored = stored.is_some();
        let disks = stored.unwrap_or_else(|| DiskIds {
            own: DiskId(rand::random()),
            is_replacement: false,
            counts: false,
            first_of_peers: BTreeMap::new(),
        });
        Self {
            id,
            disks,
            is_stored,
            heard: BTreeSet::new(),
            compared: BTreeMap::new(),
            ask_at: now + ASK_EVERY,
        }
    }

    /// For a cluster in which nothing has been signed, and so nothing confirmed.
    pub fn count_at_once(&mut self) {
        self.disks.counts |= !self.disks.is_replacement;
    }

    pub fn counts(&self) -> bool {
        self.disks.counts
    }

    pub fn disk(&self) -> DiskId {
        self.disks.own
    }

    pub fn first_disk_of(&mut self, peer: HostId, present: DiskId) -> DiskId {
        self.is_stored &= self.disks.first_of_peers.contains_key(&peer);
        *self.disks.first_of_peers.entry(peer).or_insert(present)
    }

    /// `has_all` says whether this host has every version that the peer has.
    pub fn on_answer(&mut self, peer: HostId, answer: &Standing, has_all: bool) {
        if answer.first_disk != self.disks.own && !self.disks.is_replacement {
            (self.disks.is_replacement, self.disks.counts, self.is_stored) = (true, false, false);
        }
        self.heard.insert(peer);
        if has_all {
            *self.compared.entry(peer).or_default() |= answer.counts;
        }
    }

    pub fn decide(&mut self, neighbours: &[HostId], quorum: &Quorum) {
        // The other neighbours may never have started. Any that has known another disk takes this back when it answers.
        let is_first_start =
            !self.disks.is_replacement && neighbours.iter().any(|it| self.heard.contains(it));
        if !self.counts() && (is_first_start || quorum.has_caught_up(self.id, &self.compared)) {
            (self.disks.counts, self.is_stored) = (true, false);
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        (!self.counts()).then_some(self.ask_at)
    }

    pub fn next_to_ask(&mut self, hosts: Vec<HostId>, now: Instant) -> Vec<HostId> {
        self.ask_at = now + ASK_EVERY;
        let left = hosts.into_iter().filter(|it| *it != self.id && self.compared.get(it) != Some(&true));
        left.choose_multiple(&mut rand::rng(), ASKED_AT_ONCE)
    }

    pub fn take_unstored(&mut self) -> Option<DiskIds> {
        (!std::mem::replace(&mut self.is_stored, true)).then(|| self.disks.clone())
    }
}
