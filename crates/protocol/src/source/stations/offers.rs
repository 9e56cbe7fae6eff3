//! The source's side of [early notes](crate::member::EarlyNotes).

use super::{StationLink, Stations};
use crate::Rank;
use crate::member::Consensus;

impl Stations {
    /// What voters may be told that they can note.
    pub fn offer(&mut self, consensus: &Consensus) -> Option<Rank> {
        // An early note may be lost with its station's disk, so a refill waits for the commit of the last offer.
        let needs_refill = |it: &StationLink| it.needs_refill_since.is_some() || self.is_owed_revocations(it);
        let offer = consensus.early_offer().filter(|_| !self.links.values().any(needs_refill));
        self.offered = self.offered.max(offer);
        offer
    }

    fn is_owed_revocations(&self, link: &StationLink) -> bool {
        link.record.as_ref().is_some_and(|record| self.revoked.iter().any(|&it| !record.makes_up_for(it)))
    }
}
