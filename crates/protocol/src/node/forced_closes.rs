//! Whether a close by force has succeeded, as a host that deleted the session for it finds out.
//!
//! Its own tombstone does not show that: the close may have reached a minority, and the other voters may serve on. So it
//! tells a client of the close only once the stations show that it succeeded, or most voters of the latest crew have shown
//! their tombstones.

use std::collections::BTreeSet;

use super::Node;
use crate::wire::{PeerBody, Tombstone};
use crate::{Facts, HostId, MemberId, SessionId, SiteName, StationId, Time};

/// The tombstones that hosts have shown of one session, while no one of them proves its close.
#[derive(Default)]
pub(super) struct ShownCloses {
    /// The one that names the latest crew.
    latest: Option<Tombstone>,
    /// Not their hosts, since one may have joined again after a close that failed.
    deleted: BTreeSet<MemberId>,
}

impl ShownCloses {
    /// Returns a tombstone of the close, once that is proven.
    pub fn add(&mut self, from: HostId, shown: &Tombstone) -> Option<Tombstone> {
        self.deleted.extend(shown.crew.members().filter(|member| member.host() == from));
        self.latest.take_if(|latest| latest.crew.since <= shown.crew.since);
        let latest = self.latest.get_or_insert_with(|| shown.clone());
        let is_proven = latest.crew.is_closed_by(shown, |voter| self.deleted.contains(&voter));
        is_proven.then(|| if shown.progress.is_some() { shown.clone() } else { latest.clone() })
    }
}

impl Node {
    /// Call it for each hello, since a client that gets no answer repeats that.
    pub(super) fn ask_about_forced_close(&mut self, now: Time, site: SiteName, session: SessionId) {
        let Some(own) = self.tombstones.get(&session).filter(|it| it.is_unproven()) else { return };
        let ctx = &mut self.host.at(now, session);
        if self.unproven_closes.entry(session).or_default().refresh(ctx, site) {
            let me = ctx.host.id;
            let latest = self.tombstone_repair.shown.get(&session).and_then(|it| it.latest.as_ref());
            let voters = [own].into_iter().chain(latest).flat_map(|it| it.crew.electors());
            let hosts = BTreeSet::from_iter(voters.map(MemberId::host).filter(|&host| host != me));
            hosts.into_iter().for_each(|host| ctx.send(host, PeerBody::AskTombstone));
        }
    }

    pub(super) fn on_facts_of_close(&mut self, now: Time, session: SessionId, by: StationId, facts: &Facts) {
        let Some(answers) = self.unproven_closes.get_mut(&session) else { return };
        if self.tombstones.get(&session).is_some_and(|it| it.site.is_none_or(|site| site == by.site)) {
            answers.on_answer(by, facts.clone());
            if answers.prove_a_close(self.host.stations.at(by.site)) {
                self.prove_close(now, session);
            }
        }
    }

    /// `from` has shown a tombstone of the session's close.
    pub(super) fn on_close_shown(&mut self, now: Time, from: HostId, session: SessionId, shown: &Tombstone) {
        let Some(own) = self.tombstones.get(&session).filter(|it| it.is_unproven()) else { return };
        let closes = self.tombstone_repair.shown.entry(session).or_default();
        closes.add(self.host.id, own);
        if closes.add(from, shown).is_some() {
            self.prove_close(now, session);
        }
    }

    fn prove_close(&mut self, now: Time, session: SessionId) {
        if let Some(own) = self.tombstones.get(&session).filter(|it| it.is_unproven()) {
            let proven = Tombstone { is_proven: true, ..own.clone() };
            self.unproven_closes.remove(&session);
            self.tombstone_repair.shown.remove(&session);
            self.store_tombstone(now, session, proven);
        }
    }
}
