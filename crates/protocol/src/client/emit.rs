//! What the client does with an [`Emit`]: the source's message with acknowledgements and outputs.

use std::mem::take;
use std::ops::Range;

use bytes::Bytes;

use super::{Client, ClientEvent, INPUT_OVERHEAD, InputFailure};
use crate::back_pressure::OWN_CONGESTION_BYTES;
use crate::backlog::ITEM_OVERHEAD;
use crate::timing::SEARCH_AFTER;
use crate::wire::{END_OF_UNDONE, Emit, HELD_BY_APP, Reason, Received, Refusal};
use crate::{FailedInput, HostId, Seq, Time};

/// A source repeats failures, but remembers fewer than this.
const REPORTS_REMEMBERED: usize = 1 << 17;
const NO_REASON: &str = "so many inputs have failed since that the reason has not been kept";

impl Client {
    pub(super) fn on_emit(&mut self, now: Time, from: HostId, mut emit: Emit) {
        if emit.confirmed > self.inbound.through() {
            let reason = Reason::OutOfStep { outputs: emit.confirmed };
            return self.refuse(Refusal { reason, saved_through: emit.acknowledged });
        }
        self.follow_source(now, from, &emit);
        self.refusal_hint.take_if(|(reason, _)| *reason == Reason::TooManyClients);

        // A source that is congested drops inputs on purpose.
        let has_gap = !emit.inputs.holes.is_empty() || self.inbound.skips_to(emit.first);
        if has_gap && !emit.congested && !self.halted {
            self.loss.saw_loss(now);
        }
        let through = emit.inputs.through.max(emit.acknowledged).min(self.offered());
        self.outbound.on_received(now, &Received { through, ..take(&mut emit.inputs) });

        let saved = emit.acknowledged.min(self.offered()).beyond(self.acknowledged);
        let next = self.inbound.through().next();
        let brings_next = emit.first <= next && next.beyond(emit.first) < emit.outputs.len() as u64;
        let outputs_flow = brings_next || emit.produced < next;
        let is_held_by_app = outputs_flow && emit.failed.last().is_some_and(|it| it.number == HELD_BY_APP);
        let leaves_more = brings_next && emit.first + emit.outputs.len() as u64 <= emit.produced;
        // Silence is no outage if the source has halted, or is waiting for the app, or for this client to receive or
        // confirm outputs.
        let expects_no_service = self.halted
            || is_held_by_app
            || (emit.congested && (leaves_more || self.may_hold_up_source(emit.confirmed)));
        let progress = self.outage.take_progress(now, saved > 0, outputs_flow);
        let waits_for_nothing = (outputs_flow && !self.waiting) || expects_no_service;
        self.outage.inputs.on_echo(emit.echo.min(now));
        if let Some(served_at) = if waits_for_nothing { Some(now) } else { progress } {
            self.on_service(now, served_at, emit.produced);
        }

        self.report_failures(take(&mut emit.also_failed), take(&mut emit.failed), self.acknowledged + saved);
        let sizes = self.unacknowledged.iter().take(saved as usize).map(Bytes::len);
        let sending = self.large_inputs.on_crossed(now, sizes, !self.waiting);
        if saved > 0 {
            self.acknowledge(saved);
        }
        if let Some(page) = &emit.pending {
            self.pending.on_page(page, self.acknowledged, &mut self.events);
        }
        if std::mem::replace(&mut self.congested, emit.congested) != emit.congested {
            self.events.push_back(ClientEvent::Congested(emit.congested));
        }
        self.owes_confirmation = emit.confirmed < self.inbound.through() || !emit.outputs.is_empty();
        self.deliver(now, emit.first, take(&mut emit.outputs));
        self.inbound.on_probe(now, emit.probe);
        self.has_advanced |= saved > 0 || self.inbound.through() >= next;

        let sizes = self.unconfirmed.iter().rev().take(self.inbound.through().next().beyond(next) as usize);
        let receiving = self.large_outputs.on_crossed(now, sizes.copied(), emit.produced < next);
        sending.into_iter().chain(receiving).for_each(|span| self.outage.excuse_silence(span));
        self.outage.on_emit(&emit, self.inbound.through());
        self.behind &= now.since(self.outage.inputs.caught_up_at()) >= SEARCH_AFTER;
        if let Some(ago) = emit.lost_member.filter(|_| self.refusal.is_none()) {
            self.outage.on_lost_member(Time::at(now.since(Time::ZERO).saturating_sub(ago)));
        }
        if is_held_by_app {
            self.outage.excuse_faults();
        }
        let is_steady = progress.is_some() && !self.inbound.has_holes() && self.outage.progress_suffices(now);
        if expects_no_service || is_steady {
            self.outage.excuse_gap();
        }

        // Outputs that are still on their way would look like service after the refusal.
        let has_all_outputs = self.inbound.through() >= emit.produced;
        if let Some(reason) = emit.halt.filter(|reason| has_all_outputs || **reason != Reason::Overloaded) {
            self.refuse(Refusal { reason: *reason, saved_through: self.acknowledged });
        }
    }

    /// How much the outputs weigh that came before this process began, it does not know.
    fn may_hold_up_source(&self, forgotten: Seq) -> bool {
        let unconfirmed = self.inbound.through().beyond(self.confirmed.max(forgotten));
        self.unconfirmed_weight > OWN_CONGESTION_BYTES || unconfirmed > self.unconfirmed.len() as u64
    }

    fn follow_source(&mut self, now: Time, from: HostId, emit: &Emit) {
        if self.candidate.take().is_some() || (emit.term, emit.since) > (self.term, self.since) {
            // Whatever the source had received and not yet run is gone.
            self.outbound.start_again(self.acknowledged);
            self.since = emit.since;
        }
        if emit.term > self.term {
            (self.term, self.seal, self.source) = (emit.term, emit.seal, Some(from));
            self.refusal_hint.take_if(|(reason, _)| matches!(reason, Reason::Disputed { .. }));
            self.events.push_back(ClientEvent::Moved { term: emit.term, host: from });
        }
        (self.halted, self.heard_at, self.is_quiet) = (emit.halt.is_some(), now, false);
        self.source_window = emit.window;
    }

    fn on_service(&mut self, now: Time, served_at: Time, produced: Seq) {
        self.outage.on_service(now, served_at);
        // Old inputs were being served when a client was refused as behind, so they do not end that refusal.
        let is_over = |it: &mut Refusal| it.reason != Reason::Behind || !self.outage.awaits_new_input();
        if now < self.outage.silent_at()
            && !self.halted
            && let Some(ended) = self.refusal.take_if(is_over)
        {
            self.outage.on_reopened(now, if ended.reason == Reason::Behind { Seq(0) } else { produced });
            self.events.push_back(ClientEvent::Reopened);
        }
    }

    /// A failure comes with its input's acknowledgement or, if the app took several turns over the input, later.
    fn report_failures(&mut self, runs: Vec<Range<Seq>>, failed: Vec<FailedInput>, saved: Seq) {
        let without_reasons =
            runs.into_iter().flat_map(|run| run.start.0..run.end.0).take(REPORTS_REMEMBERED);
        let without_reasons = without_reasons.map(|number| (Seq(number), None, false));
        let undone_count = failed.iter().position(|it| it.number == END_OF_UNDONE).unwrap_or(0);
        let with_reasons =
            failed.into_iter().zip(0..).map(|(it, place)| (it.number, Some(it.why), place < undone_count));
        for (number, why, undone) in without_reasons.chain(with_reasons) {
            if number > saved || self.reported_failures.contains(&number) {
                continue;
            }
            if self.reported_failures.len() == REPORTS_REMEMBERED {
                self.reported_failures.pop_first();
            }
            self.reported_failures.insert(number);
            let why = why.unwrap_or_else(|| NO_REASON.into());
            self.events.push_back(ClientEvent::Failed(InputFailure { number, why, undone }));
        }
    }

    /// Drops the next `count` inputs from the buffer, and reports them to the application as saved.
    fn acknowledge(&mut self, count: u64) {
        for payload in self.unacknowledged.drain(..count as usize) {
            self.buffered -= payload.len() + INPUT_OVERHEAD;
        }
        self.acknowledged = self.acknowledged + count;
        self.waiting = !self.unacknowledged.is_empty();
        // Acknowledgements are merged, so that the queue does not grow for a caller that never reads events.
        self.events.pop_back_if(|event| matches!(event, ClientEvent::Acknowledged(_)));
        self.events.push_back(ClientEvent::Acknowledged(self.acknowledged));
    }

    fn deliver(&mut self, now: Time, first: Seq, outputs: Vec<Bytes>) {
        self.inbound.accept(now, first, outputs, |number, payload| {
            self.digest = self.digest.map(|digest| digest.chain(&payload));
            self.unconfirmed.push_back(payload.len() + ITEM_OVERHEAD);
            self.unconfirmed_weight += payload.len() + ITEM_OVERHEAD;
            self.events.push_back(ClientEvent::Output { number, payload });
        });
    }
}
