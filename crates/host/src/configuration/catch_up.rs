//! Whether this host counts towards the majority that confirms or reads a change of the configuration.
//!
//! A host with an empty disk may have confirmed a change that it no longer has. So it counts only once it has all that
//! half of the hosts have, since every majority includes one of those.
//!
//! At its first start a host has confirmed nothing, and must count at once, or no cluster could begin. Its neighbours
//! tell the two apart: each disk gets a random id, and they remember the first that they have seen of each host. So do
//! stations, in case those neighbours are emptied too. A host whose earlier disk only a station knows is in doubt as after a
//! restart, and still counts.
//!
//! The one host that has given it all may have been on an old disk. So it stays *in doubt*, and is no second witness beside
//! that disk, until it has compared with more than a bare majority, or with every host and station that is not revoked.
//!
//! A host cannot tell its own disk from an old copy, so every restart begins in doubt too. That ends once it has compared
//! with half of the hosts that are not in doubt, or with everybody, or when an operator gives the silent hosts up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use statite_cluster::gossip::{DiskId, Standing};
use statite_cluster::{ClusterFile, Heard, Quorum};
use statite_net::{HostId, StationId};

const ASK_EVERY: Duration = Duration::from_millis(500);
/// A doubt can last for as long as a host is dead. So once answers have brought no news for this long, it asks less often.
const PATIENCE: Duration = Duration::from_secs(60);
const ASK_SLOWLY_EVERY: Duration = Duration::from_secs(10);
const ASKED_AT_ONCE: usize = 8;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct DiskIds {
    own: DiskId,
    /// Some peer has known this host with another disk, or its stored configuration was lost.
    is_replacement: bool,
    counts: bool,
    /// A replacement has regained every confirmed change that anybody still has.
    #[serde(default)]
    has_regained_all: bool,
    first_of_peers: BTreeMap<HostId, DiskId>,
    /// Set from a restart until the host has learnt whether this disk lacks a change that it has confirmed. These hosts
    /// had been revoked before that. Revoking a silent host discards what only it has, so a later revocation does not
    /// end the wait for it, even after another restart.
    #[serde(default)]
    revoked_before_doubt: Option<BTreeSet<HostId>>,
}

impl DiskIds {
    pub fn lose_configuration(&mut self) {
        (self.is_replacement, self.counts, self.has_regained_all) = (true, false, false);
    }

    pub fn counts(&self) -> bool {
        self.counts
    }

    pub fn is_in_doubt(&self) -> bool {
        self.revoked_before_doubt.is_some() || self.is_regaining()
    }

    pub fn is_regaining(&self) -> bool {
        !self.counts || self.is_replacement && !self.has_regained_all
    }
}

pub(super) struct CatchUp {
    id: HostId,
    disks: DiskIds,
    is_stored: bool,
    /// It began on an empty disk, and no station has known an earlier one.
    seems_new: bool,
    /// The peers that have answered.
    heard: BTreeSet<HostId>,
    /// The peers that had nothing which this host lacks, and whether each counted then.
    compared: BTreeMap<HostId, bool>,
    /// The same peers, and whether each was in doubt.
    witnesses: Heard,
    /// The stations that had nothing to pass on.
    stations: BTreeSet<StationId>,
    ask_at: Instant,
    news_at: Instant,
}

impl CatchUp {
    pub fn new(id: HostId, stored: Option<DiskIds>, file: &ClusterFile, now: Instant) -> Self {
        let is_stored = stored.as_ref().is_some_and(|it| it.revoked_before_doubt.is_some());
        let seems_new = stored.is_none();
        let in_doubt = |mut disks: DiskIds| {
            disks.revoked_before_doubt.get_or_insert_with(|| file.revoked.hosts.clone());
            disks
        };
        let disks = stored.map(in_doubt).unwrap_or_else(|| DiskIds {
            own: DiskId(rand::random()),
            is_replacement: false,
            counts: false,
            has_regained_all: false,
            first_of_peers: BTreeMap::new(),
            revoked_before_doubt: None,
        });
        let mut witnesses = Heard::default();
        witnesses.add(id, true);
        Self {
            id,
            witnesses,
            stations: BTreeSet::new(),
            disks,
            is_stored,
            seems_new,
            heard: BTreeSet::new(),
            compared: BTreeMap::new(),
            ask_at: now + ASK_EVERY,
            news_at: now,
        }
    }

    /// For a cluster in which nothing has been signed, and so nothing confirmed.
    pub fn count_at_once(&mut self) {
        self.disks.counts |= !self.disks.is_replacement;
        self.disks.revoked_before_doubt = None;
    }

    /// An operator has brought this host up to date with all who answer, and has given up any other.
    pub fn end_doubt(&mut self) {
        self.disks.has_regained_all |= self.counts();
        (self.disks.revoked_before_doubt, self.is_stored) = (None, false);
    }

    pub fn disks(&self) -> &DiskIds {
        &self.disks
    }

    pub fn counts(&self) -> bool {
        self.disks.counts
    }

    pub fn is_in_doubt(&self) -> bool {
        self.disks.is_in_doubt()
    }

    pub fn disk(&self) -> DiskId {
        self.disks.own
    }

    pub fn first_disk_of(&mut self, peer: HostId, present: DiskId) -> DiskId {
        self.is_stored &= self.disks.first_of_peers.contains_key(&peer);
        *self.disks.first_of_peers.entry(peer).or_insert(present)
    }

    /// `has_all` says whether this host has every version that the peer has.
    pub fn on_answer(&mut self, peer: HostId, answer: &Standing, has_all: bool, now: Instant) {
        if answer.first_disk != self.disks.own && !self.disks.is_replacement {
            self.disks.lose_configuration();
            self.is_stored = false;
        }
        self.heard.insert(peer);
        if has_all {
            *self.compared.entry(peer).or_default() |= answer.counts;
            if self.witnesses.add(peer, answer.is_in_doubt) {
                (self.news_at, self.ask_at) = (now, self.ask_at.min(now + ASK_EVERY));
            }
        }
    }

    pub fn on_first_disk(&mut self, first: DiskId, file: &ClusterFile) {
        if first != self.disks.own && std::mem::take(&mut self.seems_new) && !self.disks.is_replacement {
            (self.disks.revoked_before_doubt, self.is_stored) = (Some(file.revoked.hosts.clone()), false);
        }
    }

    pub fn on_nothing_to_pass_on(&mut self, station: StationId) {
        self.stations.insert(station);
    }

    pub fn has_heard(&self, station: StationId) -> bool {
        self.stations.contains(&station)
    }

    pub fn decide(&mut self, neighbours: &[HostId], quorum: &Quorum, file: &ClusterFile) {
        // The other neighbours may never have started. Any that has known another disk takes this back when it answers.
        let is_first_start =
            !self.disks.is_replacement && neighbours.iter().any(|it| self.heard.contains(it));
        if !self.counts() && (is_first_start || quorum.has_caught_up(self.id, &self.compared)) {
            (self.disks.counts, self.is_stored) = (true, false);
        }
        let has_heard_stations = file.stations().all(|it| self.has_heard(it));
        let has_heard_all_but =
            |revoked| has_heard_stations && quorum.needs_no_other_host(&self.witnesses, revoked);
        if self.disks.counts
            && self.disks.is_regaining()
            && (quorum.needs_nobody_else(&self.witnesses) || has_heard_all_but(&file.revoked.hosts))
        {
            (self.disks.has_regained_all, self.is_stored) = (true, false);
        }
        if let Some(revoked) = &self.disks.revoked_before_doubt
            && (quorum.is_vouched_for_by(&self.witnesses) || has_heard_all_but(revoked))
        {
            (self.disks.revoked_before_doubt, self.is_stored) = (None, false);
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.is_in_doubt().then_some(self.ask_at)
    }

    pub fn next_to_ask(&mut self, hosts: Vec<HostId>, now: Instant) -> Vec<HostId> {
        self.ask_at = now + if now < self.news_at + PATIENCE { ASK_EVERY } else { ASK_SLOWLY_EVERY };
        let left = hosts.into_iter().filter(|it| *it != self.id && !self.witnesses.is_sure_of(*it));
        left.choose_multiple(&mut rand::rng(), ASKED_AT_ONCE)
    }

    pub fn take_unstored(&mut self) -> Option<DiskIds> {
        (!std::mem::replace(&mut self.is_stored, true)).then(|| self.disks.clone())
    }
}
