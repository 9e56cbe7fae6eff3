//! How many bytes a stream may have in flight.
//!
//! A client's hellos and their answers share a link with its streams. A long queue there looks like a fault, and a
//! short one overflows. So there is a limit for each, and the lower one counts.
//!
//! The limit for delay is a rate times a time, and as in BBR the rate is the best of a whole round trip. A late report
//! does not say whose queue it has met. But items that are sent together and arrive together show how fast the link is,
//! however long they take, and what it carries in a moment cannot be the cause of a long delay. So the limit is never
//! below that.

use std::time::Duration;

use super::REPORT_DELAY;
use super::path::Restraint;
use crate::Time;
use crate::back_pressure::MOST_IN_FLIGHT_BYTES;
use crate::timing::SEARCH_AFTER;

/// A stream starts with this, which takes [`QUEUE_TARGET`] on a link of 1 Mbit/s.
const FIRST_BYTES: usize = 12 << 10;
const LEAST_BYTES: usize = 4 << 10;
/// More would only wait in the receiver's queue, ahead of other sessions. So a stream has more only while its path needs that.
const BURST_BYTES: usize = 256 << 10;
/// How long a full window may wait in a link's queue.
const QUEUE_TARGET: Duration = Duration::from_millis(100);
const _: () =
    assert!(2 * QUEUE_TARGET.as_millis() < SEARCH_AFTER.as_millis(), "both ways may be full at once");
/// The window always has what the link carries in this time.
const HARMLESS_QUEUE: Duration = Duration::from_millis(30);
const _: () =
    assert!(8 * HARMLESS_QUEUE.as_millis() < SEARCH_AFTER.as_millis(), "eight streams may share a link");
/// A link that has suddenly become slow has long round trips, and the window must not wait for those to shrink.
const LONGEST_ROUND: Duration = Duration::from_millis(250);

/// An item of this size travels in many packets, and is lost with any of them. On a thin link a full window of those
/// overflows the queue every time, so each repeat halves the limit for loss, down to the least.
const LARGE_BYTES: usize = 16 << 10;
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

/// The items that one report is the first to name. They arrived within [`REPORT_DELAY`] of the first of them. Separate
/// reports show nothing of the kind, since a queue on the way back bunches them.
#[derive(Default)]
pub(super) struct Train {
    /// When the first and the last were sent.
    sent: Option<(Time, Time)>,
    /// Those of all but the first.
    bytes: usize,
}

impl Train {
    pub fn add(&mut self, sent: Time, bytes: usize) {
        self.bytes += self.sent.map_or(0, |_| bytes);
        self.sent = Some((self.sent.map_or(sent, |(first, _)| first), sent));
    }

    /// What the link carries in `time` at least. A receiver that was held up makes it seem faster than anything was sent.
    fn carried_in(&self, time: Duration) -> usize {
        self.sent.map_or(0, |(first, last)| scale(self.bytes, time, last.since(first).max(REPORT_DELAY)))
    }
}

#[derive(Debug)]
pub(super) struct SendWindow {
    by_delay: usize,
    by_loss: usize,
    /// When this round began, and the most that any report in it allows.
    round: (Time, usize),
}

impl SendWindow {
    /// `size` is what an earlier stream to or from the same client had reached, or zero.
    pub fn starting_at(size: u8) -> Self {
        let by_delay = if size == 0 { FIRST_BYTES } else { ((usize::from(size) + 1) << 10).max(LEAST_BYTES) };
        Self { by_delay, by_loss: MOST_IN_FLIGHT_BYTES, round: (Time::ZERO, 0) }
    }

    /// The limit for delay, in KiB less one, as far as the next stream may send that at once.
    pub fn size(&self) -> u8 {
        ((self.by_delay.min(BURST_BYTES) >> 10) - 1) as u8
    }

    /// Of the `outstanding` bytes, those that have arrived behind a hole are no longer `on_the_link`.
    pub fn restraint(&self, outstanding: usize, on_the_link: usize) -> Restraint {
        // The receiver has room for twice the largest window, and the last item may overshoot.
        let most_outstanding = 2 * self.by_loss.min(self.by_delay.max(BURST_BYTES)) - LEAST_AFTER_LOSS;
        match self.by_delay {
            LEAST_BYTES if on_the_link >= LEAST_BYTES => Restraint::Starved,
            bytes if on_the_link >= bytes.min(self.by_loss) || outstanding >= most_outstanding => {
                Restraint::HeldBack
            }
            _ => Restraint::None,
        }
    }

    /// An item was reported `took` after it was sent, so the link carries at least what was in flight in that time. It
    /// carries no more only if the stream had filled it, and the report had not waited for a repair.
    pub fn on_round_trip(
        &mut self,
        now: Time,
        (in_flight, train): (InFlight, Train),
        took: Duration,
        (path, held, has_queue): (Duration, Duration, bool),
        followed_a_repair: bool,
    ) {
        // Some of what is in flight has arrived, and only its report is waiting.
        let time = took.max(in_flight.span).max(REPORT_DELAY);
        // The note that an item was held for may have waited in this stream's queue, which would then feed itself.
        let target =
            if has_queue { longest_round_trip(path) + held / 2 } else { longest_round_trip(path + held) };
        let needed = (2 * in_flight.bytes).clamp(BURST_BYTES, MOST_IN_FLIGHT_BYTES);
        let fits = scale(in_flight.bytes, target, time).max(train.carried_in(HARMLESS_QUEUE));
        let most =
            if took > target { needed } else { needed.min(scale(in_flight.bytes, 2 * (path + held), time)) };
        let fits = fits.clamp(LEAST_BYTES, most.max(BURST_BYTES));
        let was_full = took > target && in_flight.bytes > LEAST_BYTES && !followed_a_repair;
        let (began, best) = &mut self.round;
        *best = fits.max(*best).max(if was_full { 0 } else { self.by_delay.min(needed) });
        self.by_delay = self.by_delay.max(fits);
        if now.since(*began) >= took.min(LONGEST_ROUND) {
            (self.by_delay, self.round) = (*best, (now, 0));
        }
    }

    /// It takes more in flight to keep the same rate.
    pub fn on_longer_path(&mut self, before: Duration, after: Duration) {
        let bytes = scale(self.by_delay, longest_round_trip(after), longest_round_trip(before));
        self.by_delay = bytes.min(MOST_IN_FLIGHT_BYTES);
    }

    pub fn on_arrived_at_first_try(&mut self, bytes: usize) {
        self.by_loss = (self.by_loss + bytes.div_ceil(BYTES_PER_GROWTH)).min(MOST_IN_FLIGHT_BYTES);
    }

    pub fn on_repeated(&mut self, bytes: usize) {
        if bytes >= LARGE_BYTES {
            self.by_loss = (self.by_loss.min(self.by_delay.max(BURST_BYTES)) / 2).max(LEAST_AFTER_LOSS);
        }
    }
}

/// What a link carries in `time`, if it takes `took` over `bytes`.
fn scale(bytes: usize, time: Duration, took: Duration) -> usize {
    (bytes as u128 * time.as_micros() / took.as_micros()) as usize
}

/// On a path that makes hellos late by itself, a short queue gains nothing, and the window would grow too slowly. But the
/// path may include other streams' queues, and those would double in turn if there were no limit.
fn longest_round_trip(path: Duration) -> Duration {
    if path > 2 * QUEUE_TARGET { path + path.min(3 * QUEUE_TARGET) } else { path + QUEUE_TARGET }
}
