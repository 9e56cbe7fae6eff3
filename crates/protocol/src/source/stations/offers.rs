//! The source's side of [early notes](crate::member::EarlyNotes).

use super::Stations;
use crate::Rank;
use crate::member::Consensus;

impl Stations {
    /// What voters may be told that they can note.
    pub fn offer(&mut self, consensus: &Consensus) -> Option<Rank> {
        // An early note may be lost with its station's disk, so a refill waits for the commit of the last offer.
        let offer =
            consensus.early_offer().filter(|_| !self.links.values().any(|it| self.is_owed_refill(it)));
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
}
