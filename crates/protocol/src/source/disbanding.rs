//! When a closed session is deleted.

use std::time::Duration;

use super::{Handover, Source};
use crate::context::Context;
use crate::member::Member;
use crate::wire::{MemberMessage, Tombstone};
use crate::{Closure, Ending, MemberId, Notice, Time};

/// A closed session stays this long after any client last collected outputs, so that others can return for theirs. They
/// are promised 10 s. The rest is for a client to get from its terminal to the source.
const LINGER: Duration = Duration::from_millis(10_750);
/// A longer gap in service starts that time again. A planned move takes less.
const LONGEST_GAP: Duration = Duration::from_millis(500);

/// The time in which clients could have returned to a closed session, and none has.
#[derive(Clone, Copy)]
pub(super) struct Lingering {
    lasted: Duration,
    until: Time,
}

impl Lingering {
    fn extend(&mut self, now: Time) {
        let step = now.since(std::mem::replace(&mut self.until, now));
        self.lasted = if step > LONGEST_GAP { Duration::ZERO } else { self.lasted + step };
    }
}

impl Source {
    /// Once a closed session has lingered, returns the tombstone for all of its members. This is the only way that
    /// a source deletes a session, and only an operator can close one.
    pub(super) fn disband(
        &mut self,
        ctx: &mut Context,
        member: &Member,
        handover: &mut Handover,
    ) -> Option<Tombstone> {
        let ledger = member.ledger().filter(|ledger| ledger.closure == Closure::Closed)?;
        let lingering = self.lingering.get_or_insert_with(|| {
            ctx.notice(Notice::Ended(Ending::Closed));
            Lingering { lasted: Duration::ZERO, until: ctx.now }
        });
        if let Some((_, lasted)) = handover.lingered.take().filter(|(term, _)| term.next() == self.term) {
            lingering.lasted = lasted;
        }
        let (is_forced, in_range) =
            (self.closure == Closure::Closed, self.placement.is_in_range(ctx.host.id, ctx.now));
        if is_forced
            || self
                .pipeline
                .as_ref()
                .is_some_and(|it| !it.withholds_outputs(ctx.now, member, ledger, in_range))
        {
            lingering.extend(ctx.now);
        }
        if !is_forced && self.pipeline.as_mut().is_some_and(|it| it.has_collectors(ctx.now, member, in_range))
        {
            lingering.lasted = Duration::ZERO;
        }
        (!self.lingers || lingering.lasted >= LINGER).then(|| member.tombstone())?
    }

    /// Call it once the fence has been sent. Otherwise a closed session that kept moving would never be deleted.
    pub fn pass_on_lingering(&self, ctx: &mut Context, me: MemberId, to: MemberId) {
        if let Some(lingering) = self.lingering.filter(|it| ctx.now.since(it.until) <= LONGEST_GAP) {
            ctx.tell(me, to, MemberMessage::Lingered(self.term, lingering.lasted));
        }
    }
}
