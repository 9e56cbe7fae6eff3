//! The source's side of [early notes](crate::member::EarlyNotes).

use super::{StationLink, Stations};
use crate::MemberId;
use crate::context::Context;
use crate::member::Consensus;
use crate::wire::MemberMessage;

impl Stations {
    fn is_owed_revocations(&self, link: &StationLink) -> bool {
        link.record.as_ref().is_some_and(|record| self.revoked.iter().any(|&it| !record.makes_up_for(it)))
    }

    /// `deferred` are the followers that are sent entries too late for that.
    pub fn offer_early_notes(&mut self, ctx: &mut Context, consensus: &Consensus, deferred: &[MemberId]) {
        let Some(rank) = consensus.early_offer().filter(|&it| Some(it) > self.offered) else { return };
        // An early note may be lost with its station's disk, so a refill waits for the commit of the last offer.
        if self.links.values().any(|it| it.needs_refill_since.is_some() || self.is_owed_revocations(it)) {
            return;
        }
        for &voter in consensus
            .crew()
            .voters
            .iter()
            .filter(|it| self.in_range.contains(&it.host()) && !deferred.contains(it))
        {
            ctx.tell(consensus.me, voter, MemberMessage::SyncedAtSource(rank));
            self.offered = Some(rank);
        }
    }
}
