//! How many bytes a stream may have in flight.
//!
//! A client's hellos and their answers share a link with its streams. A long queue there looks like a fault, and a
//! short one overflows. So there is a limit for each, and the lower one counts.

use std::time::Duration;

use crate::Time;
use crate::timing::SEARCH_AFTER;

/// It paces the burst after an outage.
pub(super) const MOST_BYTES: usize = 256 << 10;
/// A stream starts with this, which takes [`QUEUE_TARGET`] on a link of 1 Mbit/s.
const FIRST_BYTES: usize = 12 << 10;
/// Small enough that several streams can share such a link.
const LEAST_BYTES: usize = 2 << 10;
/// How long a full window may wait in a link's queue.
const QUEUE_TARGET: Duration = Duration::from_millis(100);
const _: () =
    assert!(2 * QUEUE_TARGET.as_millis() < SEARCH_AFTER.as_millis(), "both ways may be full at once");
/// Some of what is in flight has arrived, and only its report is waiting. A shorter time would overstate the link's rate.
const SHORTEST_SAMPLE: Duration = super::REPORT_DELAY;

/// An item of this size travels in many packets, and is lost with any of them. On a thin link a full window of those
/// overflows the queue every time, so each repeat halves the limit for loss, down to the least.
pub(super) const LARGE_BYTES: usize = 16 << 10;
const LEAST_AFTER_LOSS: usize = 64 << 10;
/// That limit then grows by a byte for this many that arrive at the first try.
const BYTES_PER_GROWTH: usize = 16;

/// What had not been reported when an item was first sent, that item included.
#[derive(Clone, Copy, Debug)]
pub(super) struct InFlight {
    pub bytes: usize,
    /// How long those took to be sent.
    pub span: Duration,
}

#[derive(Debug)]
pub(super) struct SendWindow {
    by_delay: usize,
    by_loss: usize,
    /// It follows a fall at once, and a rise slowly.
    round_trip: Duration,
    /// When what has been sent would have left, at an even pace.
    paced_to: Time,
    is_paused: bool,
}

impl SendWindow {
    /// `size` is what an earlier stream to or from the same client had reached, or zero.
    pub fn starting_at(size: u8) -> Self {
        let by_delay = ((usize::from(size) + 1) << 10).max(FIRST_BYTES);
        Self {
            by_delay,
            by_loss: MOST_BYTES,
            round_trip: Duration::ZERO,
            paced_to: Time::ZERO,
            is_paused: false,
        }
    }

    /// The limit for delay, in KiB less one.
    pub fn size(&self) -> u8 {
        ((self.by_delay >> 10) - 1) as u8
    }

    /// Of the `outstanding` bytes, those that have arrived behind a hole are no longer `on_the_link`.
    pub fn is_full(&self, outstanding: usize, on_the_link: usize) -> bool {
        // The receiver has room for twice the largest window, and the last item may overshoot.
        on_the_link >= self.by_delay.min(self.by_loss) || outstanding >= 2 * self.by_loss - LEAST_AFTER_LOSS
    }

    /// Spreads a window over most of a round trip. On a long path it would otherwise travel as one bunch, and the other
    /// way's reports would wait behind that.
    pub fn on_sent(&mut self, now: Time, bytes: usize) {
        if self.round_trip > QUEUE_TARGET {
            let share = bytes.min(self.by_delay) as f64 / self.by_delay as f64;
            self.paced_to = self.paced_to.max(now) + self.round_trip.mul_f64(0.8 * share);
            self.is_paused = self.paced_to > now + QUEUE_TARGET;
        }
    }

    pub fn paused_until(&self) -> Option<Time> {
        self.is_paused.then(|| Time::at(self.paced_to.since(Time::ZERO + QUEUE_TARGET)))
    }

    pub fn resume_if_due(&mut self, now: Time) {
        self.is_paused &= self.paced_to > now + QUEUE_TARGET;
    }

    /// An item was reported `took` after it was sent, so the link carries at least what was in flight in that time. It
    /// carries no more only if the stream had filled it, and the report had not waited for a repair.
    pub fn on_round_trip(
        &mut self,
        in_flight: InFlight,
        took: Duration,
        path: Duration,
        followed_a_repair: bool,
    ) {
        self.round_trip = took.min((self.round_trip * 7 + took) / 8);
        // Reports that were held up come together, and make the link seem faster than anything was sent.
        let time = took.max(in_flight.span).max(SHORTEST_SAMPLE);
        let target = longest_round_trip(path);
        let fits = (in_flight.bytes as u128 * target.as_micros() / time.as_micros()) as usize;
        let fits = fits.clamp(LEAST_BYTES, MOST_BYTES);
        if fits > self.by_delay || (took > target && in_flight.bytes > LEAST_BYTES && !followed_a_repair) {
            self.by_delay = fits;
        }
    }

    /// It takes more in flight to keep the same rate.
    pub fn on_longer_path(&mut self, before: Duration, after: Duration) {
        let factor = longest_round_trip(after).div_duration_f64(longest_round_trip(before));
        self.by_delay = ((self.by_delay as f64 * factor) as usize).min(MOST_BYTES);
    }

    pub fn on_arrived_at_first_try(&mut self, bytes: usize) {
        self.by_loss = (self.by_loss + bytes.div_ceil(BYTES_PER_GROWTH)).min(MOST_BYTES);
    }

    pub fn on_repeated(&mut self, bytes: usize) {
        if bytes >= LARGE_BYTES {
            self.by_loss = (self.by_loss / 2).max(LEAST_AFTER_LOSS);
        }
    }
}

/// On a path that makes hellos late by itself, a short queue gains nothing, and the window would grow too slowly.
fn longest_round_trip(path: Duration) -> Duration {
    if path > 2 * QUEUE_TARGET { 2 * path } else { path + QUEUE_TARGET }
}
