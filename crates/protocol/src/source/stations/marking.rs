//! While a station releases a session's messages, the source needs no answer for each commit, and each would cost it a
//! wake-up. So it sends notes on its ticks, and bare marks in between. Answers to the notes still show a station that refuses
//! or is late, and let the source send what was not released. When a station stops releasing, its client therefore waits up
//! to one tick longer, once.

use super::Stations;
use crate::context::Context;
use crate::wire::{HostRequest, ToStation};
use crate::{Action, Rank};

#[derive(Default)]
pub(super) struct Marking {
    /// The last commit that something waits for at the source.
    pub needs_answers: Option<Rank>,
    sent: Option<Rank>,
}

impl Stations {
    /// As [`await_note`](Self::await_note), for what a station may release. The answers may come a little later.
    pub fn await_vouches(&mut self, rank: Rank) -> bool {
        self.ranks.wanted = self.ranks.wanted.max(Some(rank));
        self.is_noted(rank)
    }

    /// The successor's first outputs wait for a sync. A ping is a hop ahead of them, and ends a station's pauses between syncs.
    pub fn announce_fence(&self, ctx: &mut Context) {
        for link in self.links.values() {
            let message = ToStation { session: ctx.session, request: HostRequest::Ping };
            ctx.act(Action::SendToStation { to: link.id, message });
        }
    }

    /// Call it when a commit is due to be sent. Returns whether its note can wait for the next tick.
    pub(super) fn send_marks_instead(&mut self, ctx: &mut Context) -> bool {
        let can_wait = self.marking.needs_answers <= self.ranks.sent.max(self.ranks.noted)
            && self.links.values().all(|it| it.is_direct() || it.is_late)
            && self.has_noted();
        if let Some(rank) = self.committed.filter(|_| can_wait && self.ranks.wanted > self.marking.sent) {
            self.marking.sent = Some(rank);
            for link in self.links.values() {
                let message = ToStation { session: ctx.session, request: HostRequest::Mark(rank) };
                ctx.act(Action::SendToStation { to: link.id, message });
            }
        }
        can_wait
    }
}
