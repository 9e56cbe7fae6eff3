//! What the site's stations have told each other of their marks, and so which commits this one may show.

use std::collections::BTreeSet;

use super::{Change, Station, StationRecord};
use crate::wire::{Unreleased, Vouch};
use crate::{End, Rank, SessionId, Term};

impl<P: Clone> Station<P> {
    /// Call it for each note that has been taken. The vouch counts, here too, only once the record is synced.
    ///
    /// `known` are the stations that the note's source knows. If the record lists another, the source must wait for the
    /// answer, from which it learns of that one.
    pub(super) fn vouch_when_synced(&mut self, session: SessionId, known: &BTreeSet<u32>) {
        let Some((record, mark)) = self.records.get(&session).and_then(|it| Some((it, it.mark?))) else {
            return;
        };
        let knows_all = record.stations.iter().all(|it| known.contains(it) || self.site.revoked.contains(it));
        if record.covers(mark) && knows_all && self.may_show(session, mark.generation) {
            self.unsynced_vouches.push((self.awaited.get(&session).copied(), Vouch { session, mark }));
            self.vouched_generations.insert(session, mark.generation);
        } else {
            self.vouched_generations.remove(&session);
        }
    }

    /// It only raises a mark for which a source's note has been vouched, and so never opens, refills or grants anything.
    pub(super) fn on_mark(&mut self, session: SessionId, mark: Rank) {
        let rises = |it: &StationRecord| it.generation == mark.generation && it.mark < Some(mark);
        if self.vouched_generations.get(&session) == Some(&mark.generation)
            && self.records.get(&session).is_some_and(|it| it.is_relied_on && rises(it))
            && self.site.is_current_for(session, &BTreeSet::new())
            && self.may_show(session, mark.generation)
        {
            self.records.entry(session).and_modify(|record| record.raise_mark(mark));
            self.changed.entry(session).or_insert(Change::Mark);
            self.awaited.insert(session, self.ticket);
            self.unsynced_vouches.push((Some(self.ticket), Vouch { session, mark }));
        }
    }

    pub(super) fn count_own_vouches(&mut self) {
        let synced = self.unsynced_vouches.extract_if(.., |(awaited, _)| awaited.is_none());
        self.unsent_vouches = synced.map(|(_, vouch)| vouch).collect();
        if let Some(own) = self.site.own {
            self.count_vouches(own, &self.unsent_vouches.clone());
        }
    }

    /// What the last [`poll`](Self::poll) has for the site's other stations. A station without a link need not ask.
    pub fn take_vouches(&mut self) -> Vec<Vouch> {
        std::mem::take(&mut self.unsent_vouches)
    }

    pub(super) fn count_vouches(&mut self, from: u32, vouches: &[Vouch]) {
        for &Vouch { session, mark } in vouches {
            self.vouched.entry((session, from)).and_modify(|it| *it = mark.max(*it)).or_insert(mark);
        }
    }

    /// Whether the message may be given to its client now. This station's own record can forbid that even if nobody waits
    /// for its vouch, since the source may have lost its lease since it sent the message.
    pub fn may_release(&self, session: SessionId, Unreleased { rank, awaited, .. }: &Unreleased) -> bool {
        let has_vouched = |&station: &u32| {
            let mark = self.vouched.get(&(session, station));
            mark.is_some_and(|mark| mark.generation == rank.generation && mark >= rank)
                && !self.site.revoked.contains(&station)
        };
        !awaited.is_empty() && awaited.iter().all(has_vouched) && self.may_show(session, rank.generation)
    }

    fn may_show(&self, session: SessionId, generation: Term) -> bool {
        let record = self.records.get(&session).filter(|_| !self.is_in_doubt(&session));
        record.is_some_and(|it| it.facts.end == End::Open && !it.shuts_out(session, generation))
    }
}
