//! Replaces the tombstones that a closed session's last voters have lost.
//!
//! Nothing else would: no source is left to notice. Once one voter had lost its tombstone, old disks on the other two
//! could bring the session back, however much later.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use super::Node;
use super::forced_closes::ShownCloses;
use crate::wire::{self, PeerBody, Tombstone};
use crate::{HostId, MemberId, SessionId, Time, Write};

const SESSIONS_AT_ONCE: usize = 64;
const SHORTEST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

/// A host names each of its closed sessions to the other voters in turn. The pause between such sweeps doubles.
pub(super) struct TombstoneRepair {
    last_sent_at: Time,
    pause: Duration,
    /// How far the sweep has got, if one is under way.
    swept_through: Option<SessionId>,
    pub shown: BTreeMap<SessionId, ShownCloses>,
}

impl TombstoneRepair {
    pub fn new(now: Time) -> Self {
        Self { last_sent_at: now, pause: SHORTEST_PAUSE, swept_through: None, shown: BTreeMap::new() }
    }

    pub fn deadline(&self) -> Time {
        self.last_sent_at + if self.swept_through.is_some() { SHORTEST_PAUSE } else { self.pause }
    }
}

impl Node {
    /// The host may have lost its tombstones.
    pub(super) fn hasten_sweep_for(&mut self, host: HostId) {
        let mut closed = self.tombstones.values().filter(|it| it.ending.is_some());
        if closed.any(|it| it.crew.electors().any(|voter| voter.host() == host)) {
            self.tombstone_repair.pause = SHORTEST_PAUSE;
        }
    }

    pub(super) fn sweep_tombstones_if_due(&mut self, now: Time) {
        let repair = &mut self.tombstone_repair;
        if self.tombstones.is_empty() || now < repair.deadline() {
            return;
        }
        let start = repair.swept_through.map_or(Bound::Unbounded, Bound::Excluded);
        let closed = self.tombstones.range((start, Bound::Unbounded)).filter(|(_, it)| it.ending.is_some());
        let (me, batch) = (self.host.id, Vec::from_iter(closed.take(SESSIONS_AT_ONCE)));
        for &(&session, tombstone) in &batch {
            let voters: BTreeSet<_> = tombstone.crew.electors().map(MemberId::host).collect();
            for voter in voters.into_iter().filter(|&voter| voter != me) {
                self.host.at(now, session).send(voter, PeerBody::HaveTombstone);
            }
        }
        repair.last_sent_at = now;
        repair.swept_through = batch.get(SESSIONS_AT_ONCE - 1).map(|&(&session, _)| session);
        if repair.swept_through.is_none() {
            repair.pause = (2 * repair.pause).min(LONGEST_PAUSE);
        }
    }

    pub(super) fn on_have_tombstone(&mut self, now: Time, from: HostId, session: SessionId) {
        if self.lacks_tombstone(session) {
            self.host.at(now, session).send(from, PeerBody::AskTombstone);
        }
    }

    pub(super) fn on_tombstone_asked(&mut self, now: Time, from: HostId, session: SessionId) {
        if let Some(tombstone) = self.tombstones.get(&session).filter(|it| it.ending.is_some()) {
            self.host.at(now, session).send(from, PeerBody::Tombstone(Box::new(tombstone.clone())));
        }
    }

    pub(super) fn on_tombstone(&mut self, now: Time, from: HostId, session: SessionId, tombstone: Tombstone) {
        let knows_later =
            self.tombstones.get(&session).is_some_and(|own| own.crew.since > tombstone.crew.since);
        let is_sound = tombstone.ending.is_some() && tombstone.crew.is_well_formed();
        if is_sound {
            self.on_close_shown(now, from, session, &tombstone);
        }
        if !self.lacks_tombstone(session) || knows_later || !is_sound {
            return;
        }
        if let Some(proven) = self.tombstone_repair.shown.entry(session).or_default().add(from, &tombstone) {
            self.tombstone_repair.shown.remove(&session);
            self.store_tombstone(now, session, proven.into_copy());
        }
    }

    pub(super) fn store_tombstone(&mut self, now: Time, session: SessionId, tombstone: Tombstone) {
        let ctx = &mut self.host.at(now, session);
        ctx.write(Write::Retire(wire::encode(&tombstone)));
        ctx.sync_within(SHORTEST_PAUSE);
        self.keep_tombstone(session, tombstone);
    }

    /// A host that holds the session's data finds out about the close by its own probes.
    fn lacks_tombstone(&self, session: SessionId) -> bool {
        self.identity(session).is_none() && self.tombstones.get(&session).is_none_or(|it| it.ending.is_none())
    }
}
