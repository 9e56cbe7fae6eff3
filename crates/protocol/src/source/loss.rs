//! Finding that a recovered crew has whole logs, and no state to replay them on.
//!
//! A recovery goes by the files that hosts find, and only a source has them read. It keeps its identity and goes on
//! trying, since another recovery would find the same files.

use std::time::Duration;

use super::Source;
use super::rivals::Rivals;
use crate::Time;
use crate::context::Context;
use crate::member::Member;
use crate::wire::{FEW_DISKS, HostMessage, Reason, Refusal};

/// By then each base has been read several times, and any former member has called.
const LOST_AFTER: Duration = Duration::from_secs(5);

impl Source {
    pub fn is_lost(&self, now: Time) -> bool {
        self.stateless_since.is_some_and(|since| now.since(since) > LOST_AFTER)
    }

    pub(super) fn watch_for_loss(&mut self, ctx: &mut Context, member: &Member, rivals: &Rivals) {
        let (me, crew) = (member.consensus.me, member.consensus.crew());
        let has_none = |it| match self.tracker.get(it).and_then(|follower| follower.current(ctx.now)) {
            _ if it == me => member.has_no_state(ctx),
            Some(report) => report.has_no_state,
            None => crew.learners.contains(&it),
        };
        let is_stateless = !crew.is_confirmed() && rivals.are_ruled_out() && crew.members().all(has_none);
        self.stateless_since = is_stateless.then(|| self.stateless_since.unwrap_or(ctx.now));
    }

    /// The refusal can reopen, since a base may yet be read. A client that another source serves has shown this crew to be
    /// a stale one.
    pub(super) fn refuse_if_lost(&self, ctx: &mut Context, member: &Member) {
        if !self.is_lost(ctx.now) {
            return;
        }
        for (&client, it) in member.local_clients().iter().filter(|(_, it)| it.hello.unserved) {
            let refusal =
                Refusal { reason: Reason::Suspended(FEW_DISKS.into()), saved_through: it.hello.acknowledged };
            ctx.reply(client, HostMessage::Refused { term: self.term, holder: it.hello.holder, refusal });
        }
    }
}
