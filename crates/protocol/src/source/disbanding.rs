//! When a closed session is deleted.

use std::time::Duration;

use super::{Handover, Source};
use crate::context::Context;
use crate::member::Member;
use crate::wire::Tombstone;
use crate::{Closure, Ending, Notice};

/// A closed session stays this long after any client last collected outputs, so that others can return for theirs.
const LINGER: Duration = Duration::from_secs(10);

impl Source {
    /// Once a closed session has lingered, returns the tombstone for all of its members. This is the only way that
    /// a source deletes a session, and only an operator can close one.
    pub(super) fn disband(
        &mut self,
        ctx: &mut Context,
        member: &Member,
        handover: &Handover,
    ) -> Option<Tombstone> {
        member.ledger().filter(|ledger| ledger.closure == Closure::Closed)?;
        let ended_at = self.ended_at.get_or_insert_with(|| {
            ctx.notice(Notice::Ended(Ending::Closed));
            ctx.now
        });
        let (is_forced, in_range) =
            (self.closure == Closure::Closed, self.placement.is_in_range(ctx.host.id, ctx.now));
        self.has_collectors = !is_forced
            && self.pipeline.as_mut().is_some_and(|it| it.has_collectors(ctx.now, member, in_range));
        if self.has_collectors {
            *ended_at = ctx.now;
        }
        // Each new source would wait for `LINGER` again, so a closed session that kept moving would never be deleted.
        let would_move_again = self.inherits_close && !self.has_collectors && handover.is_stopping();
        (!self.lingers || would_move_again || ctx.now >= *ended_at + LINGER).then(|| member.tombstone())?
    }
}
