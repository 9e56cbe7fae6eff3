//! Decides when a client has gone without service for so long that it must report a refusal.
//!
//! An input is served once it is acknowledged and its outputs have arrived. After a fault, only an input that was
//! offered since then counts, however many older ones are served. A backlog with no fault behind it is no cause for a
//! refusal, so the client looks for the two signs of one: no source answers its hellos, or the source has lost a member.
//!
//! After a fault, only the service of an input that was offered since then prevents a refusal.
//!
//! - There are two signs of a fault: no source has answered the client's hellos for 350 ms, or the source says that a member
//!   has been silent for as long, or was replaced by an election or a recovery.
//! - If only older inputs are being served when the refusal is due, its reason is `Behind`. It lasts until a new input is
//!   reached.
//! - Outputs that a refused client has missed end its refusal. If they keep its inputs from being served for 1.8 s, it is
//!   refused as `Behind`.
//! - A gap in service with neither sign may be a long turn. Steady progress through a backlog ends it.
//! - Each message from the source repeats the clock reading of the client's latest hello, so a message that was long on its
//!   way postpones nothing.
//! - A client that was behind reports the refusal up to 0.4 s sooner, since a source goes on answering for that long after it
//!   has lost its crew.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use super::served::ServedInputs;
use crate::timing::{HELLO_INTERVAL, LONGEST_BACKDATING, REFUSE_AFTER, SEARCH_AFTER, USUAL_LATENCY};
use crate::wire::Emit;
use crate::{Seq, Time};

/// A refusal is `due` unless an input that was offered after `offered_after` has been served by then.
#[derive(Clone, Copy)]
struct Deadline {
    offered_after: Time,
    due: Time,
    /// When a silence set it, unless the fault is known for certain.
    silent_at: Option<Time>,
}

pub(super) struct OutageDetector {
    pub inputs: ServedInputs,
    served_at: Time,
    /// When inputs were last acknowledged, if no output has come since.
    owed_outputs_since: Option<Time>,
    /// When service last came back after a gap.
    resumed_at: Time,
    /// Set by a gap in service, which may be no more than a long turn.
    gap: Option<Deadline>,
    /// One for each fault that no served input has followed yet, in order.
    faults: VecDeque<Deadline>,
    /// An earlier fault came before this client began, or while it was refused.
    open_since: Time,
    /// The last output that was waiting when service came back after a refusal.
    missed: Seq,
}

impl OutageDetector {
    /// An earlier process had already gone without service for `unserved`.
    pub fn new(now: Time, unserved: Duration) -> Self {
        let inherited = Deadline {
            offered_after: now,
            due: now + REFUSE_AFTER.saturating_sub(unserved),
            silent_at: None,
        };
        Self {
            inputs: ServedInputs::new(now),
            served_at: now,
            owed_outputs_since: None,
            resumed_at: now,
            gap: None,
            faults: (!unserved.is_zero()).then_some(inherited).into_iter().collect(),
            open_since: now,
            missed: Seq(0),
        }
    }

    pub fn unserved_for(&self, now: Time) -> Duration {
        now.since(self.served_at)
    }

    /// The latest time at which the session is known to have served. What was on its way at a fault can arrive long after.
    pub fn live_at(&self) -> Time {
        self.served_at.min(self.inputs.answered_at() + HELLO_INTERVAL)
    }

    pub fn is_being_served(&self, now: Time) -> bool {
        now.since(self.live_at()) < SEARCH_AFTER
    }

    /// When there will have been no service of any kind for too long.
    pub fn silent_at(&self) -> Time {
        self.live_at() + REFUSE_AFTER
    }

    pub fn refuse_at(&self) -> Time {
        self.gap.iter().chain(&self.faults).map(|it| it.due).fold(self.silent_at(), Time::min)
    }

    /// Looks for a gap in service, and for hellos that go unanswered.
    pub fn watch(&mut self, now: Time, is_waiting: bool) {
        let live_at = self.live_at();
        let backdating = live_at.since(self.inputs.caught_up_at() + USUAL_LATENCY).min(LONGEST_BACKDATING);
        let due = live_at + (REFUSE_AFTER - backdating);
        let silent_at = Some(now);
        if is_waiting && self.unserved_for(now) >= SEARCH_AFTER {
            self.gap.get_or_insert(Deadline { offered_after: self.served_at + SEARCH_AFTER, due, silent_at });
        }
        let unanswered_since = self.inputs.answered_at() + HELLO_INTERVAL;
        if now.since(unanswered_since) >= SEARCH_AFTER {
            self.note_fault(Deadline { offered_after: unanswered_since + HELLO_INTERVAL, due, silent_at });
            // The silence would hide a further fault.
            let due = now + (REFUSE_AFTER - HELLO_INTERVAL);
            self.note_fault(Deadline { offered_after: now + HELLO_INTERVAL, due, silent_at });
        }
    }

    /// The source has lost a member, which it last heard from at `heard_at`, a little before the fault.
    pub fn on_lost_member(&mut self, heard_at: Time) {
        if heard_at + SEARCH_AFTER >= self.open_since {
            self.note_fault(Deadline {
                offered_after: heard_at + SEARCH_AFTER,
                due: heard_at + REFUSE_AFTER,
                silent_at: None,
            });
        }
    }

    fn note_fault(&mut self, fault: Deadline) {
        let is_new =
            self.faults.back().is_none_or(|last| fault.offered_after > last.offered_after + HELLO_INTERVAL);
        if is_new && self.inputs.caught_up_at() <= fault.offered_after {
            self.faults.push_back(fault);
        }
    }

    /// Drops the deadlines that `emit` meets. `arrived` is the last output that has been delivered.
    pub fn on_emit(&mut self, emit: &Emit, arrived: Seq) {
        self.inputs.on_emit(emit, arrived);
        let is_met = |deadline: &Deadline| self.inputs.caught_up_at() > deadline.offered_after;
        self.gap.take_if(|it| is_met(it));
        self.faults.retain(|it| !is_met(it));
        // Outputs that it has missed end a refusal, but they serve no input, and may take long.
        if arrived < self.missed && self.faults.is_empty() {
            let (offered_after, due) = (self.inputs.caught_up_at(), self.live_at() + REFUSE_AFTER);
            self.faults.push_back(Deadline { offered_after, due, silent_at: None });
        }
    }

    pub fn awaits_new_input(&self) -> bool {
        !self.faults.is_empty()
    }

    /// The session is running, and its app takes no input. Its answer to a hello then stands in for a served input.
    pub fn excuse_faults(&mut self) {
        self.faults.retain(|it| self.inputs.answered_at() <= it.offered_after);
    }

    /// Throughout `span`, the link was busy with this client's own payloads.
    pub fn excuse_silence(&mut self, span: Range<Time>) {
        let is_within =
            |deadline: &Deadline| deadline.silent_at.is_some_and(|at| span.start < at && at <= span.end);
        self.gap.take_if(|it| is_within(it));
        self.faults.retain(|it| !is_within(it));
    }

    /// The gap in service had an ordinary cause.
    pub fn excuse_gap(&mut self) {
        self.gap = None;
    }

    /// Behind a long backlog, no new input can be served in time, so steady progress on old inputs shows that a gap is
    /// over. It counts only just before the refusal is due, because progress made earlier may since have stopped.
    pub fn progress_suffices(&self, now: Time) -> bool {
        now.since(self.resumed_at) >= SEARCH_AFTER && self.gap.is_some_and(|it| now + SEARCH_AFTER >= it.due)
    }

    /// Once outputs have followed an acknowledgement, returns the time of the acknowledgement. Late outputs show
    /// that the session was serving then, and not that it still is.
    pub fn take_progress(&mut self, now: Time, has_acknowledged: bool, outputs_flow: bool) -> Option<Time> {
        if has_acknowledged {
            self.owed_outputs_since = Some(now);
        }
        self.owed_outputs_since.take_if(|_| outputs_flow)
    }

    pub fn on_service(&mut self, now: Time, served_at: Time) {
        if self.unserved_for(now) >= SEARCH_AFTER {
            self.resumed_at = now;
        }
        self.served_at = self.served_at.max(served_at);
    }

    /// The refusal that has just ended answered every fault so far.
    pub fn on_reopened(&mut self, now: Time, missed: Seq) {
        (self.gap, self.open_since, self.missed) = (None, now, missed);
        self.faults.clear();
    }
}
