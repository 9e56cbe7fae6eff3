//! Settles the closes that were converted from a release which let an operator reopen a closed session.
//!
//! A host that was away at the reopening still has its tombstone. So it tells no client or station of such a close until a
//! census has found no crew that gave the close up. The outcome is stored, so that is done once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use statite_sky::SkyTime;

use super::Node;
use crate::census::Census;
use crate::wire::Tombstone;
use crate::{Crew, SessionId, Time};

/// Each census asks every host.
const CENSUSES_AT_ONCE: usize = 16;
/// It takes a majority of a crew to hide a session.
const MOST_SILENT: usize = 1;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct DoubtedCloses {
    queued: BTreeSet<SessionId>,
    censuses: BTreeMap<SessionId, Census>,
    poll_at: Time,
}

impl DoubtedCloses {
    pub fn is_empty(&self) -> bool {
        self.queued.is_empty() && self.censuses.is_empty()
    }

    pub fn deadline(&self) -> Option<Time> {
        (!self.is_empty()).then_some(self.poll_at)
    }

    /// The census of this session, which is about to be told something.
    pub fn census(&mut self, now: Time, session: SessionId) -> Option<&mut Census> {
        self.censuses.get_mut(&session).inspect(|_| self.poll_at = now)
    }
}

impl Node {
    /// Keeps a tombstone that is on disk, or is being written.
    pub(super) fn keep_tombstone(&mut self, session: SessionId, tombstone: Tombstone) {
        self.doubted_closes.queued.extend(tombstone.is_in_doubt().then_some(session));
        self.tombstones.insert(session, tombstone);
    }

    pub(super) fn settle_closes_if_due(&mut self, now: Time) {
        let doubted = &mut self.doubted_closes;
        if doubted.deadline().is_none_or(|at| now < at) {
            return;
        }
        doubted.poll_at = now + POLL_INTERVAL;
        while doubted.censuses.len() < CENSUSES_AT_ONCE
            && let Some(session) = doubted.queued.pop_first()
        {
            let census = Census::new(&mut self.host.at(now, session), None, SkyTime::ZERO);
            doubted.censuses.insert(session, census.with_crew());
        }
        for (session, mut census) in std::mem::take(&mut doubted.censuses) {
            if self.settle_close(now, session, &mut census) {
                self.doubted_closes.poll_at = now;
            } else {
                self.doubted_closes.censuses.insert(session, census);
            }
        }
    }

    /// Returns whether the doubt is over.
    fn settle_close(&mut self, now: Time, session: SessionId, census: &mut Census) -> bool {
        let Some(own) = self.tombstones.get(&session).filter(|it| it.is_in_doubt()) else { return true };
        let ctx = &mut self.host.at(now, session);
        let has_reopened = |crew: &&Crew| crew.is_well_formed() && crew.has_given_up_close(own);
        let reopened = census.evidence().map(|(_, it)| &it.crew).find(has_reopened);
        // The tombstone may be the only record that a restored copy has the state.
        let is_taken = own.owner.is_some_and(|it| it.session != session);
        let settled = if let Some(crew) = reopened.filter(|_| !is_taken) {
            Tombstone::released_by(crew.clone())
        } else if is_taken || census.silent(ctx, &own.crew).is_some_and(|it| it.len() <= MOST_SILENT) {
            // Stations know nothing of that release's forced closes, and most voters may have had no disk left.
            let is_voter = |host| own.crew.electors().any(|voter| voter.host() == host);
            let is_open = census.evidence().any(|(host, it)| is_voter(host) && it.ended.is_none());
            let is_proven = own.is_proven || (own.is_unproven() && !is_open);
            Tombstone { is_settled: true, is_proven, ..own.clone() }
        } else {
            census.poll(ctx, &own.crew);
            return false;
        };
        self.store_tombstone(now, session, settled);
        true
    }
}
