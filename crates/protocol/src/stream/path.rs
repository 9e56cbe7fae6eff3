//! The part of a round trip that sending less would not shorten.
//!
//! To a sender, a longer path looks like its own queue. So a stream that is held back by late round trips lets all its
//! items arrive, and times a probe that has nothing ahead of it. If that is no faster, the delay was not its own.
//!
//! It may still be other streams' queues, and if each stream added a whole queue of its own to those, there would be no end.
//! So only a little is allowed on top of such a delay, unless it came at once to a stream that had room to spare.

use std::ops::Range;
use std::time::Duration;

use crate::Time;

/// A round trip that is longer than the path's by this much has met a queue, or the path has changed.
const LATE: Duration = Duration::from_millis(50);
/// A stream that its window has not held back for this long has room to spare.
const CALM: Duration = Duration::from_secs(1);
/// If the probe is faster than the items before it by more than this, they had a queue of their own.
const OWN_QUEUE: Duration = Duration::from_millis(10);
/// A stream drains after this many late round trips. That idles its link for one.
const DRAIN_AFTER: u32 = 8;
/// How much of a delay that may be another stream's queue counts towards this one's.
const SHARED_QUEUE: Duration = Duration::from_millis(70);
/// Streams that share a link stay below this between them.
const BEYOND_ANY_QUEUE: Duration = Duration::from_millis(220);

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
    measurement: Option<Measurement>,
}

impl PathDelay {
    pub fn new() -> Self {
        let unknown = Duration::MAX;
        Self { delay: unknown, shortest_ever: unknown, late: None, calm_from: Time::ZERO, measurement: None }
    }

    pub fn get(&self) -> Duration {
        self.delay
    }

    pub fn on_round_trip(&mut self, now: Time, took: Duration, is_held_back: bool) {
        (self.delay, self.shortest_ever) = (self.delay.min(took), self.shortest_ever.min(took));
        let (since, shortest) =
            self.late.map_or((now, took), |(since, shortest)| (since, shortest.min(took)));
        self.late = (took > self.delay + LATE).then_some((since, shortest));
        if !is_held_back {
            return;
        }
        let was_calm = now >= std::mem::replace(&mut self.calm_from, now + CALM + took);
        let (rises_from, most) = match self.late {
            Some(_) if was_calm => (self.delay + LATE, Duration::MAX),
            Some(_) if now >= since + took * DRAIN_AFTER => {
                let doubted = if shortest > BEYOND_ANY_QUEUE { Duration::ZERO } else { SHARED_QUEUE };
                (shortest.saturating_sub(OWN_QUEUE), shortest.saturating_sub(doubted))
            }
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
