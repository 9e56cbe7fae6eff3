//! What the source tells each follower to hold, and how urgently.

use std::time::Duration;

use super::load::Load;
use super::pipeline::Pipeline;
use super::{Source, rebuild};
use crate::context::Context;
use crate::member::{Member, Requirements, Urgency};
use crate::wire::{Directive, Duty, MemberMessage};

/// A client's backlog has reached the source by this long after the client is first served.
const BACKLOG_SHOWS_WITHIN: Duration = Duration::from_millis(600);
/// While a session lacks a steady source or its standby, transfers that are due later than this are postponed.
const POSTPONE_BEYOND: Duration = Duration::from_secs(4);
/// A voter without a base reduces the crew's redundancy, so it gets one within this, however late the sky needs it.
const VOTER_BASE_WITHIN: Duration = Duration::from_secs(10);

impl Source {
    /// Tells each follower what to hold, and applies the same requirements to this member.
    pub(super) fn send_directives(&mut self, ctx: &mut Context, member: &mut Member, load: Load) {
        let turn_rate = member.copy().map_or(0.0, |copy| copy.meter.turn_rate);
        if self.pipeline.is_some() {
            member.measure_needs();
        }
        let bundle = self.upgrader.wanted(member);
        let trim_through = self.tracker.trim_point(member);
        let hot_followers = self.tracker.hot_hosts(ctx.now);
        let crew = member.consensus.crew();
        let serving_since = self.pipeline.as_ref().and_then(Pipeline::serving_since);
        let is_steady = load != Load::CatchingUp
            && serving_since.is_some_and(|since| ctx.now.since(since) > BACKLOG_SHOWS_WITHIN);
        // A source that is out of range runs nothing, and its clients are waiting for a follower to catch up.
        let catching_up = self.pipeline.is_some() && !is_steady && !self.is_stopped(ctx, member);
        let is_hot = |host| hot_followers.contains(&host);
        let is_degraded = !is_steady || self.placement.standby().is_some_and(|standby| !is_hot(standby));
        // The founders have nothing to load.
        let waiting = if is_degraded && !member.consensus.is_first_term() {
            rebuild::waiting(
                ctx.now,
                ctx.now.since(self.since),
                is_steady,
                member,
                &self.tracker,
                &self.placement,
            )
        } else {
            Vec::new()
        };

        for follower in crew.members().filter(|&follower| follower != member.consensus.me) {
            let duty = match self.pipeline {
                Some(_) => self.placement.duty(ctx, follower, &self.tracker),
                // Whoever has a copy first will serve.
                None => Duty::Standby,
            };
            let is_near = matches!(duty, Duty::Successor { near: true, .. });
            let is_prompt = self.tracker.is_prompt(follower, crew, ctx.host.settings.prompt_within);
            // A base is cut from a projection where there is one, to leave the source undisturbed.
            let others = hot_followers.iter().copied().filter(|&host| host != follower.host());
            let mut donors: Vec<_> = others.chain(self.pipeline.is_some().then_some(ctx.host.id)).collect();
            let mut seed_within = self.placement.seed_within(ctx.now, follower.host());
            if crew.voters.contains(&follower) {
                seed_within = seed_within.min(VOTER_BASE_WITHIN);
            }
            let can_wait = match duty {
                Duty::Follower => is_degraded,
                // It would have to replay all of the backlog that is run while its base is on the way.
                Duty::Successor { standby: false, .. } => catching_up,
                Duty::Successor { .. } | Duty::Standby => false,
            };
            if (can_wait && seed_within > POSTPONE_BEYOND) || self.placement.must_wait(follower.host()) {
                donors.clear();
            }
            let directive = Directive {
                term: self.term,
                stamp: ctx.now,
                duty,
                paces_commit: is_near || crew.is_joint() || is_prompt,
                trim_through,
                donors: self.placement.rank_donors(follower.host(), donors),
                seed_within,
                waits_to_load: waiting.contains(&follower),
                needs: member.needs(),
                turn_rate,
                catching_up,
                is_stopped: self.is_stopped(ctx, member),
                via_site: self.crossing.is_via_site(follower.host()),
                bundle,
            };
            ctx.tell(member.consensus.me, follower, MemberMessage::Directive(directive));
        }

        let donors = if self.pipeline.is_some() { &[][..] } else { &hot_followers };
        let urgency = Urgency { within: Duration::ZERO, vital: true };
        let waits_to_load = waiting.contains(&member.consensus.me);
        member.meet_requirements(
            ctx,
            &Requirements { donors, urgency, waits_to_load, trim_through, turn_rate, catching_up, bundle },
        );
    }
}
