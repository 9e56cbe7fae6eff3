//! Paces bulk traffic so that it does not fill the real network between two machines.
//!
//! An emulated link may carry more than a pair of machines can. What they cannot carry would queue in the
//! network, in front of live packets. So bulk waits here for its turn, and live packets never do.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::Lane;
use crate::clock::{MILLISECOND, Nanos, SECOND};

/// Bulk that would wait longer is dropped, so that its sender slows down.
const LONGEST_WAIT: Nanos = 200 * MILLISECOND;

/// The time at which everything reserved for one peer will have been sent.
#[derive(Default)]
pub(super) struct TrunkPacer(AtomicU64);

impl TrunkPacer {
    /// Returns when the bytes may be sent, if at all.
    pub fn book(&self, lane: Lane, bytes: u64, bytes_per_second: u64, now: Nanos) -> Option<Nanos> {
        let sending = bytes * SECOND / bytes_per_second;
        let after = |until: Nanos| (until <= now + LONGEST_WAIT).then(|| until.max(now) + sending);
        let ahead = self.0.fetch_update(Relaxed, Relaxed, after);
        match lane {
            Lane::Live => Some(now),
            Lane::Bulk => ahead.ok().map(|until| until.max(now)),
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
}
