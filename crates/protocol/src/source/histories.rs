//! What a source does about other histories of its session, and about members of earlier crews.

use super::Source;
use super::life_cycle::LifeCycle;
use super::rivals::{Rivals, hellos_of_known_clients};
use crate::Crew;
use crate::Term;
use crate::census::Census;
use crate::context::Context;
use crate::member::Member;
use crate::wire::{PeerBody, RecoveryProbe, Tombstone};

impl Source {
    /// No crew of an earlier generation may serve. Hosts may remember one that the stations have forgotten.
    pub fn least_generation(&self, member: &Member) -> Term {
        let granted = self.stations.latest_generation();
        if self.stations.refuse_confirmed_generation() {
            return granted.max(member.consensus.crew().reformed.next());
        }
        if member.consensus.log().newest_crew().is_confirmed() {
            return granted;
        }
        let remembered = self.census.iter().flat_map(Census::evidence).map(|(_, it)| it.crew.confirmed);
        remembered.fold(granted.max(Term::FIRST_GENERATION), Term::max)
    }

    /// A former member may go once the crew no longer needs its vote or its data. One that may be invited back
    /// keeps its base meanwhile, because a short fault would otherwise cost a transfer for each session. Whether it
    /// holds more than this crew is for its own host to judge. Until this source has a copy, no base of the crew's may
    /// have been read since a restart, and all of them may be rotten.
    ///
    /// One with a request open for an unanswered effect stays too, since no other host can say when that has ended. So
    /// does one whose answers have yet to be fetched, or that has claimed a call which has no outcome yet.
    pub fn on_recovery_probe(&mut self, ctx: &mut Context, member: &Member, probe: &RecoveryProbe) {
        let (now, host) = (ctx.now, probe.member.host());
        probe.call.iter().for_each(|call| ctx.attempts().on_report(now, host, call));
        let open_effect = probe.call.as_ref().and_then(|call| call.open_effect(host));
        // A log that is not confirmed asks nobody about claims, and may wait for an operator.
        let has_claims = probe.call.as_ref().is_some_and(|call| call.has_claims)
            && self.life_cycle().is_some_and(LifeCycle::is_confirmed);
        let is_calling = open_effect > member.ledger().map(|it| it.effects.settled())
            || ctx.attempts().kept.are_wanted_of(host, self.last_answered())
            || (has_claims
                && member.ledger().is_some_and(|it| it.owes_calls() && it.calls.await_word_of(host)));
        let crew = member.consensus.crew();
        // It may have a sound base, and be invited back.
        if probe.committed.term < crew.reformed {
            self.stateless_since = None;
        }
        if crew.contains(probe.member) {
            if !probe.alive {
                self.tracker.mark_dead(probe.member);
            }
        } else if crew.since >= probe.committed
            && self.pipeline.is_some()
            && self.tracker.is_self_sufficient(member)
            && self.upgrader.is_replicated(ctx.now, member, &self.tracker)
            && !self.placement.may_invite(host)
            && !is_calling
        {
            let tombstone = Box::new(Tombstone::released_by(crew.clone()));
            let is_in_doubt = self.life_cycle().is_some_and(LifeCycle::is_in_doubt);
            ctx.send(host, PeerBody::Release { member: probe.member, tombstone, is_in_doubt });
        }
    }

    pub(super) fn take_census(&mut self, ctx: &mut Context, member: &Member) {
        let crew = member.consensus.crew();
        let rivals = self.census.as_mut().map_or_else(Rivals::default, |census| {
            if crew.is_confirmed() {
                census.poll_late(ctx, crew);
                return Rivals::default();
            }
            for (client, hello) in hellos_of_known_clients(member) {
                census.compare_with(ctx, client, hello);
            }
            census.poll(ctx, crew);
            let shown =
                Vec::from_iter(census.evidence().filter(|(_, it)| crew.has_lost(it)).map(|(host, _)| host));
            census.proven_ahead.extend(crew.hosts_ahead.iter().copied().chain(shown));
            Rivals::found_by(ctx, census, member)
        });
        self.watch_for_loss(ctx, member, &rivals);
        if let Some(pipeline) = &mut self.pipeline {
            pipeline.life_cycle.set_rivals(rivals);
        }
    }

    /// No batch may be running.
    pub(super) fn log_findings(&self, ctx: &mut Context, member: &mut Member) {
        let crew = member.consensus.crew();
        let Some(Census { proven_ahead, .. }) = self.census.as_ref().filter(|_| !crew.is_confirmed()) else {
            return;
        };
        if proven_ahead.len() > crew.hosts_ahead.len()
            && !crew.is_joint()
            && member.consensus.can_change_crew(ctx.now)
        {
            member.consensus.propose_crew(ctx, Crew { hosts_ahead: proven_ahead.clone(), ..crew.clone() });
            member.advance(ctx, true);
        }
    }

    /// Logs what makes other hosts let go of a history that an operator has given up. No batch may be running.
    pub(super) fn end_other_histories(&self, ctx: &mut Context, member: &mut Member) {
        let crew = member.consensus.crew();
        if !crew.is_confirmed() || crew.is_joint() || !member.consensus.can_change_crew(ctx.now) {
            return;
        }
        let next = if self.accepts_loss && crew.loss_accepted < crew.reformed {
            crew.accepting_loss()
        } else if self.given_up_term.is_some_and(|term| (crew.since.term..self.term).contains(&term)) {
            crew.clone()
        } else {
            return;
        };
        member.consensus.propose_crew(ctx, next);
        member.advance(ctx, true);
    }
}
