//! The part of a round trip that sending less would not shorten.
//!
//! To a sender, a longer path looks like its own queue. So it lets all its items arrive, and times a probe that has
//! nothing ahead of it, as BBR does. That probe still waits in other streams' queues, also on the way back, and if each
//! stream took those for its path, each would allow for the others' without end. So the delay rises in only two cases:
//!
//! - The delay came to a stream that had room to spare, and no probe since has found a queue of the stream's own.
//! - A stream has long been left with the least window, and has no queue of its own even then. Any other stream that
//!   allows for a longer path than there is drains more often than that, and so finds it out.

use std::ops::Range;
use std::time::Duration;

use super::REPORT_DELAY;
use crate::Time;

/// A round trip that is longer than the path's by this much has met a queue, or the path has changed.
const LATE: Duration = Duration::from_millis(50);
/// A stream that its window has not held back for this long has room to spare.
const CALM: Duration = Duration::from_secs(1);
/// If the probe is faster than the item before it by more than this, that had a queue of the stream's own ahead of it.
const OWN_QUEUE: Duration = Duration::from_millis(15);
/// A stream that may be causing the delay drains after this many late round trips, or the second if it is starved. That
/// idles its link for one.
const DRAIN_AFTER: u32 = 8;
const STARVED_AFTER: u32 = 12;

/// What its window was doing to a stream when a report came.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Restraint {
    None,
    HeldBack,
    /// Held back by the least window.
    Starved,
}

#[derive(Clone, Copy, Debug)]
struct Measurement {
    is_starved: bool,
    /// The probe's number and when it was sent, once all items have arrived.
    probe: Option<(u32, Time)>,
}

#[derive(Debug)]
pub(super) struct PathDelay {
    delay: Duration,
    shortest_ever: Duration,
    latest: Duration,
    /// Since when every round trip has been late.
    late_since: Option<Time>,
    /// When one was last late.
    late_at: Option<Time>,
    calm_from: Time,
    /// As far as the stream knows, it has no part in the delay.
    is_blameless: bool,
    measurement: Option<Measurement>,
}

impl PathDelay {
    pub fn new() -> Self {
        let unknown = Duration::MAX;
        Self {
            delay: unknown,
            shortest_ever: unknown,
            latest: unknown,
            late_since: None,
            late_at: None,
            calm_from: Time::ZERO,
            is_blameless: false,
            measurement: None,
        }
    }

    pub fn get(&self) -> Duration {
        self.delay
    }

    /// Whether any round trip has been late at about the time of an item that has just been reported after it `took` so long.
    pub fn was_late(&self, now: Time, took: Duration) -> bool {
        self.late_at.is_some_and(|at| now.since(at) < 2 * took)
    }

    pub fn on_round_trip(&mut self, now: Time, took: Duration, restraint: Restraint) {
        (self.delay, self.shortest_ever) = (self.delay.min(took), self.shortest_ever.min(took));
        self.latest = took;
        self.late_since = (took > self.delay + LATE).then(|| self.late_since.unwrap_or(now));
        self.late_at = self.late_since.and(Some(now)).or(self.late_at);
        if restraint == Restraint::None {
            return;
        }
        if now >= std::mem::replace(&mut self.calm_from, now + CALM + took) {
            self.is_blameless = self.late_since.is_some();
        }
        let is_starved = restraint == Restraint::Starved;
        let round_trips = match () {
            () if self.is_blameless => 1,
            () if is_starved => STARVED_AFTER,
            () if self.delay > self.shortest_ever + LATE / 2 => DRAIN_AFTER,
            // A probe could neither raise the delay nor lower it.
            () => return,
        };
        if self.late_since.is_some_and(|since| now >= since + took * round_trips) {
            self.measurement.get_or_insert(Measurement { is_starved, probe: None });
        }
    }

    /// No new item may be sent until all have arrived, and the probe has gone.
    pub fn awaits_probe(&self) -> bool {
        self.measurement.is_some_and(|it| it.probe.is_none())
    }

    pub fn on_probe_sent(&mut self, now: Time, number: u32) {
        self.measurement.iter_mut().for_each(|it| it.probe = Some((number, now)));
    }

    /// What was to be sent at the start of `wait` has left only at its end.
    pub fn on_held(&mut self, wait: &Range<Time>) {
        if let Some(Measurement { probe: Some((_, sent)), .. }) = &mut self.measurement
            && *sent == wait.start
        {
            *sent = wait.end;
        }
    }

    /// `last` is the number of the last probe that was sent. If the path has become longer, and the stream may at once go
    /// back to its rate, returns the old and new delay.
    pub fn on_report(&mut self, now: Time, answered: u32, last: u32) -> Option<(Duration, Duration)> {
        let Measurement { is_starved, probe } = self.measurement?;
        let took = now.since(probe.filter(|&(number, _)| (number..=last).contains(&answered))?.1);
        (self.measurement, self.late_since) = (None, None);
        let (before, was_blameless, had_queue) =
            (self.delay, self.is_blameless, self.latest > took + OWN_QUEUE);
        self.is_blameless &= !had_queue;
        // An item also takes time to be put on the link. The next one shows how much, which is at most the shortest ever.
        self.delay = before.min(took + self.shortest_ever);
        if was_blameless {
            self.delay = self.delay.max(took + REPORT_DELAY);
        } else if is_starved && !had_queue {
            // What has been late for long may still be another's queue, so less is allowed on top of it.
            self.delay = self.delay.max(took.saturating_sub(LATE));
        }
        Some((before, self.delay)).filter(|_| was_blameless && self.delay > before)
    }
}
