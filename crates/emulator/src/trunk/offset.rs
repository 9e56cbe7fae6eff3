//! Translating another machine's clock into ours, without the two being synchronised.
//!
//! Each datagram says when it was sent. Its arrival minus that is the clocks' offset plus the network's
//! delay, so it is an upper bound on the offset. The least such bound is kept, and loosened with age by as
//! much as clocks can drift. The peer reports the same for the other direction, which is a lower bound.
//! Neither depends on how long the latest datagram took, so both hold through a queue or an outage.
//!
//! A packet's due time is converted with the midpoint of the two bounds, so it is delivered at the instant that its
//! sender intended. The real network's delay and jitter therefore count towards the emulated delay.

use crate::clock::Nanos;
use crate::departures::Departure;

/// Two clocks drift apart by at most one part in this many: 500 ppm, the most that Linux corrects a clock's rate by.
const DRIFT: Nanos = 2000;

/// Bounds on our clock minus the peer's.
#[derive(Clone, Copy, Default)]
pub(super) struct Offset {
    /// The upper bound, and the time at which it held.
    upper: Option<(i64, Nanos)>,
    /// The lower bound, as of when the latest datagram was sent.
    lower: Option<i64>,
}

impl Offset {
    /// `reverse` is the peer's [`upper`](Self::upper).
    pub fn observe(&mut self, sent: Nanos, arrived: Nanos, reverse: Option<i64>) {
        let (fresh, lower) = (arrived.wrapping_sub(sent) as i64, reverse.map(i64::saturating_neg));
        // Bounds that contradict each other mean that a clock has jumped, or a relay was started again.
        let is_possible = |upper: &i64| lower.is_none_or(|lower| lower <= *upper);
        let upper = self.upper(arrived).filter(is_possible).map_or(fresh, |known| known.min(fresh));
        (self.upper, self.lower) = (Some((upper, arrived)), lower.filter(|_| is_possible(&upper)));
    }

    pub fn upper(&self, now: Nanos) -> Option<i64> {
        self.upper
            .map(|(upper, since)| upper.saturating_add(now.saturating_sub(since).div_ceil(DRIFT) as i64))
    }

    pub fn round_trip(&self) -> Option<Nanos> {
        Some(self.upper?.0.abs_diff(self.lower?))
    }

    /// Until the round trip is known this errs towards lateness.
    pub fn to_local(self, theirs: Nanos) -> Nanos {
        let upper = self.upper.map_or(0, |(upper, _)| upper);
        theirs.saturating_add_signed(upper.midpoint(self.lower.unwrap_or(upper)))
    }

    /// Bounds on our clock for the departure of a packet in the latest datagram.
    pub fn departure(&self, theirs: Nanos) -> Option<Departure> {
        let [earliest, latest] =
            [self.lower?, self.upper?.0].map(|bound| theirs.saturating_add_signed(bound));
        Some(Departure { earliest, latest })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::{MILLISECOND as MS, SECOND};

    /// Their clock is 5 s ahead of ours, and the delay is 1 ms in each direction at best.
    const AHEAD: Nanos = 5 * SECOND;
    const REVERSE: Option<i64> = Some((AHEAD + MS) as i64);

    fn after(delays: &[(Nanos, Nanos)]) -> Offset {
        let mut offset = Offset::default();
        delays.iter().for_each(|&(ours, delay)| offset.observe(ours + AHEAD, ours + delay, REVERSE));
        offset
    }

    #[test]
    fn the_offset_is_found_through_delay_and_jitter() {
        let offset = after(&[(0, 4 * MS), (10 * MS, MS), (20 * MS, 9 * MS)]);
        // The best datagram is 18 ms old, in which clocks can have drifted by 9 µs.
        assert_eq!(offset.round_trip(), Some(2 * MS + 9_000));
        assert_eq!(offset.to_local(AHEAD), 4_500);
    }

    #[test]
    fn a_datagram_that_was_held_for_seconds_is_still_dated_within_milliseconds() {
        let offset = after(&[(SECOND, MS), (SECOND + MS, 4 * SECOND)]);
        let departure = Departure { earliest: SECOND, latest: SECOND + 4 * MS };
        assert_eq!(offset.departure(AHEAD + SECOND + MS), Some(departure));
    }

    #[test]
    fn old_minima_are_forgotten_as_clocks_drift() {
        let offset = after(&[(0, MS), (10 * SECOND, 3 * MS)]);
        assert_eq!(offset.round_trip(), Some(4 * MS));
    }

    #[test]
    fn a_relay_that_starts_again_is_learnt_afresh_on_both_sides() {
        let (mut ours, mut theirs) = (after(&[(9 * SECOND, MS)]), Offset::default());
        let restart = 10 * SECOND;
        theirs.observe(restart, MS, ours.upper(restart));
        assert_eq!(theirs.departure(restart), None);
        ours.observe(MS, restart + 2 * MS, theirs.upper(MS));
        assert_eq!(ours.to_local(0), restart);
    }
}
