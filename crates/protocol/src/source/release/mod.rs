//! What may leave a session, and when. Everything that the outside world sees of one leaves from here.
//!
//! 1. It is committed, and two disks can rebuild it: [`Member::serving_state`].
//! 2. The source is in range and has its lease. The host looks at the clock again as it sends.
//! 3. No recovery is unconfirmed or contradicted: [`Pipeline::may_serve_from`].
//! 4. The stations have noted it. Effects and calls wait in the ledger until then, and messages in [`Unnoted`].
//!
//! A message may also wait for the last of these at its client's station. See [`sent_ahead`].

mod input_reports;
mod sent_ahead;
mod station_outage;
mod unnoted;

pub(super) use self::station_outage::StationOutage;
pub(super) use self::unnoted::Unnoted;
use super::Source;
use super::calls::Calling;
use super::pipeline::Pipeline;
use super::recovered_log::refuse_each;
use super::stations::Stations;
use crate::context::Context;
use crate::member::Member;
use crate::wire::{Reason, Refusal, StationReport, TAKEN_OVER};
use crate::{Index, Rank, StationId};

impl Source {
    pub(super) fn emit(&mut self, ctx: &mut Context, member: &mut Member, in_range: bool, tick: bool) {
        let cannot_move = !in_range && self.cannot_move_into_range(ctx.now, member);
        let stations = &mut self.stations;
        stations.observe(ctx, member);
        stations.observe_lasting(ctx.now, member, tick);
        if let Some(confirmation) = self.pipeline.as_mut().and_then(|it| it.life_cycle.confirmation.as_mut())
        {
            confirmation.follow(member.consensus.crew());
            confirmation.read_marks(stations);
        }
        match &mut self.pipeline {
            Some(pipeline) if in_range => {
                pipeline.set_lost_member(self.tracker.since_loss(ctx.now));
                pipeline.emit(ctx, member, stations, self.inherited, self.overload.refuses());
            }
            // Otherwise the crew moves first, so that clients can object.
            Some(pipeline) if cannot_move => pipeline.confirm_from_afar(ctx, member, stations),
            _ => {}
        }
        self.send_messages(ctx, member, in_range);
        self.stations.send_notes(ctx, &member.consensus, tick);
    }

    /// Whether the answer can do no more than let messages leave, which [`send_noted`](Self::send_noted) sees to.
    pub fn is_routine_answer(&self, member: &Member, from: StationId, report: &StationReport) -> bool {
        member.ledger().is_some_and(|it| !it.owes_effects() && !it.owes_calls())
            && self.stations.only_raises_mark(from, report)
    }

    /// The part of [`emit`](Self::emit) that a [steady](Self::is_steady) source needs between its polls.
    pub fn send_noted(&mut self, ctx: &mut Context, member: &Member) {
        if !self.unnoted.is_empty() {
            self.stations.count_notes(ctx.now);
            self.stations.ping_those_awaited(ctx);
            self.send_messages(ctx, member, self.placement.is_in_range(ctx.host.id, ctx.now));
        }
    }

    fn send_messages(&mut self, ctx: &mut Context, member: &Member, in_range: bool) {
        let lease = member.consensus.lease(ctx).filter(|_| in_range);
        let pipeline = &mut self.pipeline;
        self.unnoted.send_messages(ctx, &mut self.stations, member, lease, |client, message, hold| {
            pipeline.iter_mut().for_each(|it| it.connections.on_held(client, message, hold.clone()));
        });
    }
}

impl Pipeline {
    /// Sends the effects and calls that are noted, and leaves clients' messages in [`Context::shown`].
    fn emit(
        &mut self,
        ctx: &mut Context,
        member: &mut Member,
        stations: &mut Stations,
        inherited: Index,
        is_overloaded: bool,
    ) {
        let lease = member.consensus.lease(ctx);
        if member.consensus.awaits_renewal(ctx.now) {
            return;
        }
        let (Some((consensus, ledger, local_clients)), Some(lease)) =
            (member.serving_state(inherited), lease)
        else {
            self.serving_since = None;
            return;
        };
        ctx.lease = lease;
        if !self.may_serve_from(ctx, consensus, ledger, local_clients, stations) {
            return;
        }
        let (term, crew) = (consensus.term(), consensus.crew());
        let since = *self.serving_since.get_or_insert(ctx.now);
        // A log that was recovered after its close is never confirmed, and serves without notes.
        let needs_notes = crew.is_confirmed();
        self.serving_since
            .take_if(|_| needs_notes && (!stations.has_noted() || stations.all_silent(ctx.now).is_some()));
        if ledger.owes_effects() && self.life_cycle.may_call(ledger) {
            while let Some(answered) = self.effects.take_known(ctx, ledger) {
                self.queue_answer(answered);
            }
            if stations.await_effect(self.effects.answered().next()) {
                self.effects.issue(ctx, term, lease, ledger);
            }
        }
        self.calls.queue_results(ledger, |result| self.connections.push(result));
        if ledger.owes_calls() && self.life_cycle.may_call(ledger) {
            let bundle = ledger.upgrades.bundle().unwrap_or(consensus.spec.bundle);
            let is_noted = |call, end| {
                stations.committed().is_some_and(|it| stations.await_note(Rank { end, ..it }))
                    && stations.has_recorded_call(call)
            };
            self.calls.poll(
                ctx,
                Calling { term, version: consensus.crew().version, bundle, committed: ledger, is_noted },
                &mut self.life_cycle.notes,
            );
        }
        if self.life_cycle.is_taken() {
            self.serving_since = None;
            return refuse_each(ctx, term, local_clients, |_, hello| Refusal {
                reason: Reason::Suspended(TAKEN_OVER.into()),
                saved_through: hello.acknowledged,
            });
        }
        self.station_outage.observe(ctx.now, stations, ledger);
        if self.station_outage.stops_turns() {
            self.connections.restart_stalls(ctx.now);
        }
        self.connections.serve(ctx, (term, crew.reformed, since), ledger, local_clients, is_overloaded);
        member.copy().into_iter().for_each(|copy| self.connections.send_transients(ctx, copy));
    }
}
