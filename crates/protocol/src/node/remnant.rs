//! A session's data on a host that has no identity in its crew: what a restart leaves.
//!
//! The host cannot tell whether its disk is current, so a remnant never votes and never serves. It
//! is reused when the host is invited back, counted when the whole crew is recovered, and deleted
//! only on a source's word.

use std::time::Duration;

use super::inquest::{Finding, Inquest, Own};
use crate::context::{Context, Need};
use crate::member::{Damage, Papers, Projection};
use crate::wire::{Holding, Reason, Role, SessionStatus, State};
use crate::{Ending, MemberId, Needs, Position, StoredLog, Time};

/// A recovery, or an invitation back, follows a sealing within this if it comes at all.
const COPY_LIFE: Duration = Duration::from_secs(10);

pub(super) struct Remnant {
    pub papers: Papers,
    pub log: StoredLog,
    pub damage: Damage,
    pub bases: Vec<Position>,
    pub needs: Needs,
    pub inquest: Inquest,
    pub wake: Time,
    /// The live copy of a member that was sealed, and until when it is kept. Like a base, it is valid
    /// under any identity whose log contains its position.
    copy: Option<(Projection, Time)>,
    lost: bool,
}

impl Remnant {
    pub fn new(
        ctx: &mut Context,
        papers: Papers,
        log: StoredLog,
        mut bases: Vec<Position>,
        needs: Needs,
    ) -> Self {
        bases.sort();
        let inquest = Inquest::new(ctx, &papers, bases.iter().copied().fold(log.end(), Position::max), false);
        Self {
            papers,
            log,
            damage: Damage::default(),
            bases,
            needs,
            inquest,
            wake: ctx.now,
            copy: None,
            lost: false,
        }
    }

    pub fn keep_copy(&mut self, now: Time, copy: Projection) {
        self.copy = Some((copy, now + COPY_LIFE));
    }

    /// How far behind the copy is has to be measured afresh.
    pub fn take_copy(&mut self) -> Option<Projection> {
        let (mut copy, _) = self.copy.take()?;
        copy.meter.jumped();
        Some(copy)
    }

    pub fn base(&self) -> Option<Position> {
        let all = self.bases.iter().rev().copied().chain([Position::GENESIS]);
        all.into_iter().find(|&base| self.damage.allows(&self.log, base))
    }

    pub fn poll(&mut self, ctx: &mut Context) -> Option<Finding> {
        if let Some(tombstone) = self.papers.tombstone.clone() {
            return Some(Finding::Ended(tombstone));
        }
        if self.copy.take_if(|(_, until)| ctx.is_due(*until)).is_some() {
            ctx.need(Need::DropCopy(ctx.session));
        }
        let own = Own {
            log: &self.log,
            readable_after: self.damage.readable_after(&self.log),
            has_base: self.base().is_some(),
        };
        let finding = self.inquest.poll(ctx, Some(own));
        self.lost = matches!(finding, Some(Finding::Lost));
        finding
    }

    pub fn holding(&self, spare: MemberId) -> Holding {
        Holding::Remnant {
            crew: self.inquest.crew().clone(),
            log: self.log.end(),
            has_base: self.base().is_some(),
            spare,
        }
    }

    /// What to tell a client that asks here, unless the session is known to be elsewhere.
    pub fn reason(&self) -> Option<Reason> {
        let reason = if self.lost { Reason::Ended(Ending::Lost) } else { Reason::Recovering };
        (!self.inquest.hears_of_life()).then_some(reason)
    }

    pub fn status(&self, ctx: &Context) -> SessionStatus {
        let charter = &self.papers.charter;
        SessionStatus {
            session: ctx.session,
            name: charter.name.clone(),
            site: charter.site,
            bundle: self.papers.versions.current,
            upgrades: None,
            restored_from: charter.ancestors.iter().map(|ancestor| ancestor.session).collect(),
            role: Role::Remnant,
            term: self.log.end().term,
            crew: self.inquest.crew().clone(),
            log_start: self.log.start.index,
            log_end: self.log.end(),
            committed: self.log.start.index,
            base: self.base(),
            lag: None,
            needs: self.needs,
            clients: 0,
            state: Some(if self.lost {
                State::Lost
            } else {
                State::Recovering { silent: self.inquest.silent_hosts() }
            }),
            unanswered_effects: 0,
        }
    }
}
