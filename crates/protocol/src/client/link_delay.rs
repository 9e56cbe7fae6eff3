//! How late a hello's answer can be with no fault, because the client's link is slow.
//!
//! A fault delays what is on its way once. A slow link delays everything, so each part of this is what most of its last
//! few samples have reached.

use std::time::Duration;

use bytes::Bytes;

use crate::Time;
use crate::timing::{HELLO_INTERVAL, REFUSE_AFTER};

/// A smaller item delays a hello by less than a window does.
const LARGE_BYTES: usize = 8 << 10;

/// The last `N` samples, which begin as zeros.
struct Recent<const N: usize>([Duration; N]);

impl<const N: usize> Default for Recent<N> {
    fn default() -> Self {
        Self([Duration::ZERO; N])
    }
}

impl<const N: usize> Recent<N> {
    fn add(&mut self, sample: Duration) {
        self.0.copy_within(..N - 1, 1);
        self.0[0] = sample;
    }

    /// The lower median.
    fn get(&self) -> Duration {
        *{ self.0 }.select_nth_unstable((N - 1) / 2).1
    }
}

/// The time that a large item of a stream takes on the link. No hello can pass it, however few are sent.
#[derive(Default)]
pub(super) struct ItemTime {
    /// Since when an item has been waiting to cross the link, and none has.
    busy_since: Option<Time>,
    time: Recent<2>,
    measured_at: Time,
}

impl ItemTime {
    pub fn on_arrived<'a>(&mut self, now: Time, items: impl Iterator<Item = &'a Bytes>) {
        let Some(largest) = items.map(Bytes::len).max() else { return };
        if let Some(since) = self.busy_since.take().filter(|_| largest >= LARGE_BYTES) {
            self.time.add(now.since(since));
            self.measured_at = now;
        }
    }

    pub fn set_busy(&mut self, now: Time, is_busy: bool) {
        self.busy_since = is_busy.then(|| self.busy_since.unwrap_or(now));
    }

    /// For the receiver, who does not know when the next item will be ready. If none is, a hello is answered first.
    pub fn on_heard(&mut self, now: Time, is_busy: bool) {
        self.busy_since = Some(if is_busy { now } else { now + HELLO_INTERVAL });
    }

    fn get(&self, now: Time) -> Duration {
        if now.since(self.measured_at) < REFUSE_AFTER { self.time.get() } else { Duration::ZERO }
    }
}

#[derive(Default)]
pub(super) struct LinkDelay {
    pub inputs: ItemTime,
    pub outputs: ItemTime,
    echo: Time,
    /// A hello's round trip, with any queue that stands.
    round_trip: Recent<8>,
}

impl LinkDelay {
    pub fn on_echo(&mut self, now: Time, echo: Time) {
        if echo > self.echo {
            self.echo = echo;
            self.round_trip.add(now.since(echo));
        }
    }

    /// Zero if the timeouts have room for it anyway.
    pub fn get(&self, now: Time) -> Duration {
        // Streams that begin together overshoot, and a window that has room for a byte more than one item admits two.
        let delay = 2 * (self.round_trip.get() + self.inputs.get(now) + self.outputs.get(now));
        if delay > HELLO_INTERVAL { delay } else { Duration::ZERO }
    }
}
