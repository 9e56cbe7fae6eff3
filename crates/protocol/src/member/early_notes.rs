//! A follower reaches the ground one hop before the outputs do. So it sends the stations a commit's mark itself, and they
//! have synced that by the time that the outputs arrive.
//!
//! An entry is committed once it is on the disks of its own term's source and of one other voter, of three. The source
//! *offers* how far it has synced, and a voter marks as much of that as it has synced too. Offers go only with later entries,
//! so they cost no packet. The source still sends every mark, which is all that a session with few inputs has.

use super::Consensus;
use crate::context::Context;
use crate::wire::{HostRequest, ToStation};
use crate::{Action, Index, Position, Rank, StationId};

/// So many entries in one round trip to a follower.
const BUSY_UNCOMMITTED: u64 = 4;

/// A follower's side.
#[derive(Default)]
pub(crate) struct EarlyNotes {
    offered: Rank,
    noted: Rank,
}

impl EarlyNotes {
    pub fn on_offer(&mut self, offered: Rank) {
        self.offered = self.offered.max(offered);
    }

    pub fn send(&mut self, ctx: &mut Context, consensus: &Consensus) {
        let Rank { generation, end: offered } = self.offered;
        if self.offered <= self.noted || offered.term != consensus.term() {
            return;
        }
        let rank = consensus.synced_in_this_term(offered.index).map(|end| Rank { generation, end });
        let Some(rank) = rank.filter(|&it| it > self.noted) else { return };
        self.noted = rank;
        let site = consensus.spec.site;
        for number in Vec::from_iter(ctx.host.stations.at(site)) {
            let message = ToStation { session: ctx.session, request: HostRequest::Mark(rank) };
            ctx.act(Action::SendToStation { to: StationId { site, number }, message });
        }
    }
}

impl Consensus {
    /// For a source: whether entries follow each other so closely that the next is likely to carry an offer in time.
    /// Until its term has a commit it cannot tell, and those entries have waited for the handover already.
    pub fn is_busy(&self) -> bool {
        self.end().index.0 >= self.committed().0 + BUSY_UNCOMMITTED
            || self.committed_position().term < self.term()
    }

    /// The last entry up to `most` from which this disk could rebuild the session, if it is of the present term.
    fn synced_in_this_term(&self, most: Index) -> Option<Position> {
        let end = self.log().outline.position(Index(self.raft.raft_log.persisted).min(most))?;
        (end.term == self.term() && self.can_rebuild()).then_some(end)
    }

    /// For a busy source with messages to send: what any one other voter's disk would commit.
    pub fn early_offer(&self) -> Option<Rank> {
        if self.raft.msgs.is_empty() || !self.is_busy() {
            return None;
        }
        let crew = self.crew();
        let is_steady = crew.is_confirmed() && !crew.is_joint() && self.log().proposed.is_empty();
        let end = self.synced_in_this_term(self.end().index)?;
        (is_steady
            && crew.voters.len() <= 3
            && crew.voters.contains(&self.me)
            && end.index > self.committed())
        .then_some(Rank { generation: crew.confirmed, end })
    }
}
