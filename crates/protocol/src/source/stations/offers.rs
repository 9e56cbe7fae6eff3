//! The source's side of [early notes](crate::member::EarlyNotes).

use super::{StationLink, Stations};
use crate::Rank;
use crate::member::Consensus;

impl Stations {
    /// What voters may be told that they can note.
    pub fn offer(&mut self, consensus: &Consensus, on: bool) -> Option<Rank> {
        if !on { return None; }
        // An early note may be lost with its station's disk, so a refill waits for the commit of the last offer.
        let needs_refill = |it: &StationLink| it.needs_refill_since.is_some() || self.is_owed_revocations(it);
        let offer = consensus.early_offer().filter(|_| !self.links.values().any(needs_refill));
        self.offered = self.offered.max(offer);
        offer
    }

    /// Whether to ask the stations how far they have got, though nothing new is committed. Usually the answers to earlier
    /// commits' notes tell of early notes. A term's first entries have no such answers, and would wait longer than others.
    pub(super) fn take_first_offers(&mut self) -> bool {
        let term = |rank: Option<Rank>| rank.map(|it| it.end.term);
        term(self.offered) > term(self.committed)
            && std::mem::replace(&mut self.asked_after_offer, self.offered) < self.offered
    }

    fn is_owed_revocations(&self, link: &StationLink) -> bool {
        link.record.as_ref().is_some_and(|record| self.revoked.iter().any(|&it| !record.makes_up_for(it)))
    }
}
