//! The part of a round trip that sending less would not shorten.
//!
//! To a sender, a longer path looks like its own queue. So it lets all its items arrive, and times a probe that has
//! nothing ahead of it. That probe still waits in other streams' queues, also on the way back, and if each stream took
//! those for its path, each would allow for the others' without end. So the delay rises in only two cases:
//!
//! - A stream that had room to spare is held back by a round trip that is already late.
//! - A stream has been left with the least window, and has long seen only late round trips. Any other that keeps a queue
//!   drains it more often than that.

use std::ops::Range;
use std::time::Duration;

use crate::Time;

/// A round trip that is longer than the path's by this much has met a queue, or the path has changed.
const LATE: Duration = Duration::from_millis(50);
/// A stream that its window has not held back for this long has room to spare.
const CALM: Duration = Duration::from_secs(1);
/// If the probe is faster than the items before it by more than this, they had a queue of their own.
const OWN_QUEUE: Duration = Duration::from_millis(15);
/// A stream drains after this many late round trips, or the second if it is starved. That idles its link for one.
const DRAIN_AFTER: u32 = 8;
const STARVED_AFTER: u32 = 12;

/// A link is narrow if a burst of the first size has not shown it to carry the second in bytes a second.
const BURST_BYTES: usize = 8 << 10;
const WIDE_RATE: f64 = 280e3;
/// The least windows of both ways cannot explain this round trip, and it makes hellos late whatever the stream does.
const BEYOND_ANY_QUEUE: Duration = Duration::from_millis(300);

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
    /// The delay may rise only if the probe takes at least this long.
    rises_from: Duration,
    most: Duration,
    /// The probe's number and when it was sent, once all items have arrived.
    probe: Option<(u32, Time)>,
}

#[derive(Debug)]
pub(super) struct PathDelay {
    delay: Duration,
    shortest_ever: Duration,
    /// Since when every round trip has been late, and the shortest of them.
    late: Option<(Time, Duration)>,
    calm_from: Time,
    has_burst: bool,
    is_wide: bool,
    measurement: Option<Measurement>,
}

impl PathDelay {
    pub fn new() -> Self {
        let unknown = Duration::MAX;
        Self {
            delay: unknown,
            shortest_ever: unknown,
            late: None,
            calm_from: Time::ZERO,
            has_burst: false,
            is_wide: false,
            measurement: None,
        }
    }

    pub fn get(&self) -> Duration {
        self.delay
    }

    pub fn on_carried(&mut self, bytes: usize, within: Duration) {
        self.is_wide |= bytes as f64 > WIDE_RATE * within.as_secs_f64();
    }

    pub fn on_sent_at_once(&mut self, bytes: usize) {
        self.has_burst |= bytes >= BURST_BYTES;
    }

    pub fn on_round_trip(&mut self, now: Time, took: Duration, restraint: Restraint) {
        (self.delay, self.shortest_ever) = (self.delay.min(took), self.shortest_ever.min(took));
        let (since, shortest) =
            self.late.map_or((now, took), |(since, shortest)| (since, shortest.min(took)));
        self.late = (took > self.delay + LATE).then_some((since, shortest));
        if restraint == Restraint::None {
            return;
        }
        let was_calm = now >= std::mem::replace(&mut self.calm_from, now + CALM + took);
        // On a narrow link the other way's least window passes for a path, and the bunch of items after a drain delays hellos.
        let has_risen = self.delay > self.shortest_ever + LATE;
        if self.has_burst && !self.is_wide && !has_risen && shortest < BEYOND_ANY_QUEUE {
            return;
        }
        let is_late_for = |round_trips| self.late.is_some() && now >= since + took * round_trips;
        // What has been late for long may still be another's queue, so less is allowed on top of it.
        let cautious = shortest.saturating_sub(LATE);
        let (rises_from, most) = match restraint {
            _ if was_calm && self.late.is_some() => (self.delay + LATE, Duration::MAX),
            Restraint::Starved if is_late_for(STARVED_AFTER) => (took.saturating_sub(OWN_QUEUE), cautious),
            Restraint::HeldBack if is_late_for(DRAIN_AFTER) => (Duration::MAX, cautious),
            _ => return,
        };
        self.measurement.get_or_insert(Measurement { rises_from, most, probe: None });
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

    /// `last` is the number of the last probe that was sent. If the path has become longer, returns its old and new delay.
    pub fn on_report(&mut self, now: Time, answered: u32, last: u32) -> Option<(Duration, Duration)> {
        let Measurement { rises_from, most, probe } = self.measurement?;
        let took = now.since(probe.filter(|&(number, _)| (number..=last).contains(&answered))?.1);
        (self.measurement, self.late) = (None, None);
        // An item also takes time to be put on the link. The next one shows how much, which is at most the shortest ever.
        let (before, measured) = (self.delay, most.min(took + self.shortest_ever));
        self.delay = if took >= rises_from { measured } else { measured.min(before) };
        Some((before, took.min(self.delay))).filter(|(before, after)| after > before)
    }
}
