//! Paces bulk traffic so that it does not fill the real network between two machines.
//!
//! An emulated link may carry more than a pair of machines can. What they cannot carry would queue in the
//! network, in front of live packets. So bulk waits here for its turn, and live packets never do. A busy machine carries
//! less than an idle one, so bulk also slows down while the peer reports a queue.

use parking_lot::Mutex;

use crate::Lane;
use crate::clock::{MILLISECOND, Nanos, SECOND};

/// Bulk that would wait longer is dropped, so that its sender slows down.
const LONGEST_WAIT: Nanos = 200 * MILLISECOND;
/// There is a queue if every datagram of one window took longer than this. A stall delays only some.
const QUEUE_DELAY: Nanos = 10 * MILLISECOND;
const WINDOW: Nanos = 25 * MILLISECOND;
const LEAST_SHARE: f64 = 0.1;

#[derive(Default)]
pub(super) struct TrunkPacer(Mutex<State>);

struct State {
    /// When everything reserved for this peer will have been sent.
    busy_until: Nanos,
    /// The part of the stated rate at which bulk goes.
    share: f64,
    least_delay: Nanos,
    window_ends: Nanos,
}

impl Default for State {
    fn default() -> Self {
        Self { busy_until: 0, share: 1.0, least_delay: 0, window_ends: 0 }
    }
}

impl TrunkPacer {
    /// Returns when the bytes may be sent, if at all.
    pub fn book(&self, lane: Lane, bytes: u64, bytes_per_second: u64, now: Nanos) -> Option<Nanos> {
        let mut state = self.0.lock();
        let share = if lane == Lane::Bulk { state.share } else { 1.0 };
        let turn = Some(state.busy_until.max(now)).filter(|&turn| turn <= now + LONGEST_WAIT);
        if let Some(turn) = turn {
            state.busy_until = turn + ((bytes * SECOND / bytes_per_second) as f64 / share) as Nanos;
        }
        if lane == Lane::Live { Some(now) } else { turn }
    }

    /// The peer says that the latest datagram from here took this long.
    pub fn on_delay(&self, delay: Nanos, now: Nanos) {
        let mut state = self.0.lock();
        state.least_delay = state.least_delay.min(delay);
        if now >= state.window_ends {
            let share = if state.least_delay > QUEUE_DELAY { state.share * 0.7 } else { state.share + 0.02 };
            (state.share, state.least_delay) = (share.clamp(LEAST_SHARE, 1.0), delay);
            state.window_ends = now + WINDOW;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bulk_gets_what_live_packets_leave_and_they_never_wait() {
        use Lane::{Bulk, Live};
        let pacer = TrunkPacer::default();
        // Each takes 80 ms.
        let booked = [Bulk, Live, Bulk, Bulk, Live].map(|lane| pacer.book(lane, 80, 1000, 0));
        assert_eq!(booked, [Some(0), Some(0), Some(160 * MILLISECOND), None, Some(0)]);
    }

    #[test]
    fn bulk_slows_down_for_a_queue_but_not_for_a_stall_and_recovers() {
        let (pacer, mut now) = (TrunkPacer::default(), 0);
        let mut ms_for_bulk_after = |delays_ms: &[Nanos]| {
            for delay in delays_ms.iter().cycle().take(400) {
                now += 5 * MILLISECOND;
                pacer.on_delay(delay * MILLISECOND, now);
            }
            pacer.book(Lane::Bulk, 1, 1000, now);
            (pacer.book(Lane::Bulk, 1, 1000, now).unwrap() - now) / MILLISECOND
        };
        assert_eq!([&[1, 40, 30][..], &[30], &[1]].map(&mut ms_for_bulk_after), [1, 10, 1]);
    }
}
