//! Decides when a client has gone without service for so long that it must report a refusal.
//!
//! An input is served once it is acknowledged and its outputs have arrived. Either can stall without the other.
//! Faults in quick succession can let a few old inputs through, so an outage ends only when an input that was
//! offered during it has been served.

use std::time::Duration;

use crate::timing::{REFUSE_AFTER, SEARCH_AFTER, USUAL_LATENCY};
use crate::{Seq, Time};

/// Old inputs can still be served just after a fault. So the start of an outage is backdated, by at most this.
const LONGEST_BACKDATING: Duration = Duration::from_millis(400);

pub(super) struct OutageDetector {
    served_at: Time,
    /// Everything offered before this has been served, so no earlier fault can still matter.
    caught_up_at: Time,
    /// The last input that had been offered at some instant, and that instant. It becomes `caught_up_at`.
    marker: Option<(Seq, Time)>,
    /// When inputs were last acknowledged, if no output has come since.
    owed_outputs_since: Option<Time>,
    /// When service last came back after a gap.
    resumed_at: Time,
    /// During an outage: the input that must be served to end it, and when it began.
    outage: Option<(Seq, Time)>,
}

impl OutageDetector {
    pub fn new(now: Time) -> Self {
        Self {
            served_at: now,
            caught_up_at: now,
            marker: None,
            owed_outputs_since: None,
            resumed_at: now,
            outage: None,
        }
    }

    pub fn unserved_for(&self, now: Time) -> Duration {
        now.since(self.served_at)
    }

    pub fn refuse_at(&self) -> Time {
        self.outage.map_or(self.served_at, |(_, began)| began) + REFUSE_AFTER
    }

    /// Notes the last input offered so far, unless an earlier marker has yet to be served.
    pub fn set_marker(&mut self, now: Time, offered: Seq) {
        self.marker.get_or_insert((offered, now));
    }

    /// If the marked input has now been served, returns when it was marked.
    pub fn pass_marker(&mut self, is_answered: impl Fn(Seq) -> bool) -> Option<Time> {
        (_, self.caught_up_at) = self.marker.take_if(|&mut (input, _)| is_answered(input))?;
        Some(self.caught_up_at)
    }

    /// Does nothing if an outage has already begun.
    pub fn begin(&mut self, offered: Seq) {
        let backdating = self.served_at.since(self.caught_up_at + USUAL_LATENCY).min(LONGEST_BACKDATING);
        let began = Time::at(self.served_at.since(Time::ZERO) - backdating);
        self.outage.get_or_insert((offered, began));
    }

    /// `is_over` is given the input that the outage is waiting for.
    pub fn end_if(&mut self, is_over: impl FnOnce(Seq) -> bool) {
        self.outage.take_if(|&mut (input, _)| is_over(input));
    }

    /// Once outputs have followed an acknowledgement, returns the time of the acknowledgement. Late outputs show
    /// that the session was serving then, and not that it still is.
    pub fn take_progress(&mut self, now: Time, has_acknowledged: bool, outputs_flow: bool) -> Option<Time> {
        if has_acknowledged {
            self.owed_outputs_since = Some(now);
        }
        self.owed_outputs_since.take_if(|_| outputs_flow)
    }

    /// Behind a long backlog, no new input can be served in time, so steady progress on old inputs counts instead.
    /// It counts only just before the refusal is due, because progress made earlier may since have stopped.
    pub fn progress_suffices(&self, now: Time) -> bool {
        now.since(self.resumed_at) >= SEARCH_AFTER
            && self.outage.is_some_and(|(_, began)| now + SEARCH_AFTER >= began + REFUSE_AFTER)
    }

    /// Returns whether the latest service is recent enough to end a refusal.
    pub fn on_service(&mut self, now: Time, served_at: Time) -> bool {
        if self.unserved_for(now) >= SEARCH_AFTER {
            self.resumed_at = now;
        }
        self.served_at = self.served_at.max(served_at);
        now < self.served_at + REFUSE_AFTER
    }
}
