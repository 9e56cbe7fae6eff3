//! Promises 1 to 7, which hold under any fault.

mod complete;
mod divergence;
mod effects_once;
mod end_state;
mod honest_refusal;
mod kept;
mod one_emitter;
mod one_value;
mod order;

use std::collections::BTreeMap;
use std::time::Duration;

use statite_protocol::ClientId;
use statite_sky::SkyTime;

use self::complete::Complete;
use self::divergence::Divergence;
pub use self::divergence::{Comparison, Oracle};
use self::effects_once::EffectsOnce;
use self::end_state::EndState;
use self::honest_refusal::HonestRefusal;
use self::kept::Kept;
use self::one_emitter::OneEmitter;
use self::one_value::OneValue;
use self::order::Order;
use crate::faults::Faults;
use crate::violation::Violations;
use crate::{Coverage, Event, Promise, Violation};

/// The safety checkers of one session.
pub(crate) struct Safety<O> {
    complete: Complete,
    emitter: OneEmitter,
    clients: BTreeMap<ClientId, Client>,
    effect_values: OneValue,
    effects: EffectsOnce,
    divergence: Divergence<O>,
    pub(crate) faults: Faults,
    pub(crate) violations: Violations,
    coverage: Coverage,
    latest: SkyTime,
}

#[derive(Default)]
struct Client {
    values: OneValue,
    order: Order,
    kept: Kept,
    refusal: HonestRefusal,
}

impl<O: Oracle> Safety<O> {
    /// See [`Limits::flight_spread_ms`](crate::Limits::flight_spread_ms).
    pub fn new(session: u32, flight_spread: Duration, oracle: O) -> Self {
        Self {
            complete: Complete::default(),
            emitter: OneEmitter::new(flight_spread),
            clients: BTreeMap::new(),
            effect_values: OneValue::default(),
            effects: EffectsOnce::default(),
            divergence: Divergence::new(oracle),
            faults: Faults::default(),
            violations: Violations::new(session),
            coverage: Coverage::default(),
            latest: SkyTime::ZERO,
        }
    }

    pub fn observe(&mut self, at: SkyTime, event: &Event) {
        self.latest = self.latest.max(at);
        let mut note = |promise, check| self.violations.note(promise, at, check);
        note(Promise::CompleteRecord, self.complete.observe(event));
        note(Promise::NoDivergence, self.divergence.observe(event));
        match *event {
            Event::Offered { client, input, .. } => {
                note(Promise::CompleteRecord, self.clients.entry(client).or_default().kept.offered(input));
            }
            Event::Arrived { client, host, term, acknowledged, first, ref outputs, sent } => {
                let client = self.clients.entry(client).or_default();
                self.coverage.sampled(Promise::OneEmitter, 1);
                note(Promise::OneEmitter, self.emitter.arrived(at, sent, host, term, &self.faults));
                note(Promise::AcknowledgedMeansKept, client.kept.acknowledged(at, acknowledged));
                for (offset, output) in (0..).zip(outputs) {
                    self.coverage.sampled(Promise::OneValue, client.values.remembers(first + offset).into());
                    note(Promise::OneValue, client.values.arrived("output", first + offset, output));
                }
            }
            Event::Acknowledged { client, through } => {
                let client = self.clients.entry(client).or_default();
                note(Promise::AcknowledgedMeansKept, client.kept.acknowledged(at, through));
                note(Promise::HonestRefusal, client.refusal.acknowledged(through));
            }
            Event::Delivered { client, output, ref payload, receipt_for } => {
                let client = self.clients.entry(client).or_default();
                note(Promise::CompleteRecord, client.values.has_arrived(output));
                note(Promise::OneValue, client.values.arrived("output", output, payload));
                note(Promise::Order, client.order.delivered(output));
                if let Some(input) = receipt_for {
                    note(Promise::AcknowledgedMeansKept, client.kept.receipt(at, input));
                    note(Promise::HonestRefusal, client.refusal.receipt(input));
                }
            }
            Event::Refused { client, ref refusal, .. } => {
                let client = self.clients.entry(client).or_default();
                note(Promise::HonestRefusal, client.refusal.refused(refusal, client.kept.last_offered()));
                note(Promise::AcknowledgedMeansKept, client.kept.refused(refusal, self.faults.fatal_by(at)));
            }
            Event::Effect { term, effect, ref body, applied } => {
                self.coverage.sampled(Promise::OneValue, self.effect_values.remembers(effect).into());
                note(Promise::OneValue, self.effect_values.arrived("effect", effect, body));
                note(Promise::EffectsOnce, self.effects.arrived(term, effect, applied));
            }
            Event::Fault(ref fault) => self.faults.add(at, fault),
            Event::Crew { .. } | Event::Reopened { .. } | Event::LoadEnded | Event::End { .. } => {}
        }
    }

    pub fn oracle(&mut self) -> Option<&mut O> {
        self.divergence.oracle()
    }

    /// What has been found so far.
    pub fn violations(&self) -> &[Violation] {
        &self.violations.kept
    }

    /// Runs the checks that need the end of the record, and returns all results.
    pub fn finish(mut self) -> (Vec<Violation>, Coverage) {
        let mut note = |promise, check| self.violations.note(promise, self.latest, check);
        note(Promise::CompleteRecord, self.complete.finish());
        // A truncated record has already failed. Do not also blame the session for what is missing.
        let cut = !self.complete.ended();
        let end_state = |client: &Client| if cut { EndState::Refused } else { client.refusal.end_state() };
        let coverage = &mut self.coverage;
        for client in self.clients.values() {
            coverage.sampled(Promise::Order, client.order.count());
            note(
                Promise::AcknowledgedMeansKept,
                client.kept.finish(self.latest, end_state(client), coverage),
            );
        }
        // If any client is not refused, the session was able to send all its effects. The comparison with the reference
        // run, however, is complete only if no client is refused.
        let standings = || self.clients.values().map(end_state);
        let [best, worst] = [standings().min(), standings().max()].map(|it| it.unwrap_or(EndState::Refused));
        note(Promise::EffectsOnce, self.effects.finish(self.divergence.effects_expected(), best, coverage));
        note(Promise::NoDivergence, self.divergence.finish(worst, coverage));
        // Receipts show only that inputs ran. Nothing shows that they outlived a fatal fault until the session serves again.
        let may_be_lost = best == EndState::Refused && self.faults.fatal_by(self.latest);
        if may_be_lost {
            coverage.unchecked.entry(Promise::AcknowledgedMeansKept).or_insert(1);
        }
        (self.violations.kept, self.coverage)
    }
}
