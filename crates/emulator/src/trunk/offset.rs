//! Translating another machine's clock into ours, without the two being synchronised.
//!
//! Each datagram says when it was sent. Its arrival minus that is the clocks' offset plus the
//! network's delay, and the least such difference lately is the offset plus the least delay. The
//! peer reports the same figure for the other direction. Their sum is the least round trip, and
//! half of that is taken as the way here. A packet is then delivered at the instant its sender
//! meant, so the real network's delay and jitter count towards the emulated delay.

use crate::clock::{Nanos, SECOND};

/// Long enough to see an unqueued datagram, short enough for clocks to drift only by microseconds.
const WINDOW: Nanos = SECOND;

#[derive(Default)]
pub(super) struct Offset {
    /// The least arrival minus departure in this window and in the last.
    least: [Option<i64>; 2],
    window: u64,
    /// The peer's figure for our datagrams.
    reverse: Option<i64>,
}

impl Offset {
    pub fn observe(&mut self, sent: Nanos, arrived: Nanos, reverse: Option<i64>) {
        let window = arrived / WINDOW;
        if window > self.window {
            self.least = [None, self.least[0].filter(|_| window == self.window + 1)];
            self.window = window;
        }
        let difference = arrived.wrapping_sub(sent) as i64;
        self.least[0] = Some(self.least[0].map_or(difference, |least| least.min(difference)));
        self.reverse = reverse;
    }

    pub fn least(&self) -> Option<i64> {
        self.least.into_iter().flatten().min()
    }

    pub fn round_trip(&self) -> Option<Nanos> {
        Some(self.least()?.saturating_add(self.reverse?).max(0) as Nanos)
    }

    /// What to add to the peer's times. Until the round trip is known it errs towards lateness.
    pub fn to_local(&self) -> i64 {
        self.least().unwrap_or(0).saturating_sub((self.round_trip().unwrap_or(0) / 2) as i64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::MILLISECOND as MS;

    #[test]
    fn the_offset_is_found_through_delay_and_jitter() {
        // Their clock is 5 s ahead of ours, and the way is 1 ms each direction at best.
        let reverse = Some((5 * SECOND + MS) as i64);
        let mut offset = Offset::default();
        for (ours, delay) in [(0, 4 * MS), (10 * MS, MS), (20 * MS, 9 * MS)] {
            offset.observe(ours + 5 * SECOND, ours + delay, reverse);
        }
        assert_eq!(offset.round_trip(), Some(2 * MS));
        assert_eq!(offset.to_local(), -5 * SECOND as i64);
    }

    #[test]
    fn old_minima_are_forgotten_as_clocks_drift() {
        let mut offset = Offset::default();
        offset.observe(0, MS, None);
        offset.observe(SECOND, SECOND + 2 * MS, None);
        assert_eq!(offset.least(), Some(MS as i64));
        offset.observe(2 * SECOND, 2 * SECOND + 3 * MS, None);
        assert_eq!(offset.least(), Some(2 * MS as i64));
    }
}
