//! Tells the time that a large payload takes on a slow link from a fault.
//!
//! Hellos or their answers wait behind such a payload, and nothing is served meanwhile. But the link takes as long over
//! the next one, byte for byte, and a fault during either would make the two differ.

use std::ops::Range;
use std::time::Duration;

use crate::Time;
use crate::timing::{HELLO_INTERVAL, SEARCH_AFTER, USUAL_LATENCY};

/// A stream's least window holds anything smaller.
const LARGE_BYTES: usize = 12 << 10;
/// An idle client hears from its source only once for each hello, so it knows no better when a payload set out.
const TOLERANCE: Duration = HELLO_INTERVAL.saturating_add(USUAL_LATENCY);
const _: () =
    assert!(TOLERANCE.as_millis() < SEARCH_AFTER.as_millis(), "a gap in service must not pass for jitter");

#[derive(Default)]
pub(super) struct LargePayloads {
    /// When something last crossed the link, or nothing had to.
    free_at: Time,
    /// If that was one large payload: when it set out, and its size.
    last: Option<(Time, usize)>,
    explained: Duration,
}

impl LargePayloads {
    /// Takes the sizes of the payloads that a message shows to have crossed. Returns the time that the link explains.
    pub fn on_crossed(
        &mut self,
        now: Time,
        sizes: impl Iterator<Item = usize>,
        is_idle: bool,
    ) -> Option<Range<Time>> {
        let (bytes, largest) = sizes.fold((0, 0), |(sum, largest), size| (sum + size, size.max(largest)));
        if bytes == 0 && !is_idle {
            return None;
        }
        let began = std::mem::replace(&mut self.free_at, now);
        let is_one_large = largest > LARGE_BYTES && bytes - largest <= LARGE_BYTES;
        let earlier = std::mem::replace(&mut self.last, is_one_large.then_some((began, bytes)));
        let alike = earlier.filter(|&(since, size)| {
            let expected = began.since(since).mul_f64(bytes as f64 / size as f64);
            is_one_large && expected > TOLERANCE && now.since(began).abs_diff(expected) < TOLERANCE
        });
        self.explained = alike.map_or(Duration::ZERO, |_| now.since(began));
        alike.map(|(since, _)| since..now)
    }

    /// How long each of the last payloads has taken, if they were large.
    pub fn usual_time(&self) -> Duration {
        self.explained
    }
}
