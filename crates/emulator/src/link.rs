//! A directed link: one first-in, first-out queue shared by everything that crosses it.
//!
//! The queue holds no packets. It is a single number, the time at which the link will have sent all
//! that it has admitted, so threads of both lanes share it without waiting for each other.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use statite_sky::{HostId, SiteId};

use crate::Lane;
use crate::clock::{Nanos, SECOND};
use crate::lane_bytes::Bytes;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LinkId {
    Laser(HostId, HostId),
    Up(SiteId, HostId),
    Down(HostId, SiteId),
}

impl fmt::Display for LinkId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Laser(from, to) => write!(f, "host {} to host {}", from.0, to.0),
            Self::Up(from, to) => write!(f, "site {} to host {}", from.0, to.0),
            Self::Down(from, to) => write!(f, "host {} to site {}", from.0, to.0),
        }
    }
}

pub(crate) struct Link {
    pub id: LinkId,
    pub bytes_per_second: u64,
    busy_until: AtomicU64,
    /// This machine's share of the link, in bytes per second.
    share: AtomicU64,
    /// The longest queue that another machine has for this link.
    queue_elsewhere: AtomicU64,
    carried: [AtomicU64; 2],
    longest_wait: AtomicU64,
}

/// A train's passage over one link.
pub(crate) struct Crossing {
    /// When its last byte leaves.
    pub leaves: Nanos,
    /// The delay to charge it.
    pub took: Nanos,
}

impl Link {
    /// Admits bytes that reached the link `at`, unless they would wait longer than `queue`.
    ///
    /// Only the wait that remains at `now` is charged. While a thread is descheduled, other threads advance
    /// `busy_until`. That delay is the relay's lateness and must not count as queueing. For the same reason the clock
    /// is read after `busy_until`.
    pub fn cross(
        &self,
        lane: Lane,
        bytes: u64,
        at: Nanos,
        now: impl Fn() -> Nanos,
        queue: Nanos,
    ) -> Option<Crossing> {
        let sending = bytes * SECOND / self.share.load(Relaxed);
        let wait = |busy_until: Nanos| busy_until.saturating_sub(now());
        let leaves = |busy_until: Nanos| busy_until.max(at) + sending;
        let ahead = (self.busy_until)
            .fetch_update(Relaxed, Relaxed, |until| (wait(until) <= queue).then(|| leaves(until)))
            .ok()?;
        let waited = wait(ahead).max(self.queue_elsewhere.load(Relaxed));
        self.carried[lane as usize].fetch_add(bytes, Relaxed);
        self.longest_wait.fetch_max(waited, Relaxed);
        Some(Crossing { leaves: leaves(ahead), took: waited + sending })
    }

    pub fn carried(&self) -> Bytes {
        let [live, bulk] = self.carried.each_ref().map(|bytes| bytes.load(Relaxed));
        Bytes { live, bulk }
    }

    pub fn backlog(&self, now: impl Fn() -> Nanos) -> Nanos {
        self.busy_until.load(Relaxed).saturating_sub(now())
    }

    pub fn longest_wait(&self) -> Nanos {
        self.longest_wait.load(Relaxed)
    }

    /// Sets this machine's share from the rates and backlogs that other machines report.
    ///
    /// This machine may use whatever they leave, and never less than its max-min fair share, so that
    /// a link which one machine has filled can still be shared by the next.
    pub fn share_with(&self, others: &mut [(u64, Nanos)]) {
        others.sort_unstable();
        let mut share = self.bytes_per_second;
        for (served, (rate, _)) in others.iter().enumerate() {
            let contenders = (others.len() - served + 1) as u64;
            share -= (*rate).min(share / contenders);
        }
        self.share.store(share.max(1), Relaxed);
        self.queue_elsewhere.store(others.iter().map(|&(_, backlog)| backlog).max().unwrap_or(0), Relaxed);
    }
}

/// Every link that this machine has sent over.
#[derive(Default)]
pub(crate) struct Links(Mutex<FxHashMap<LinkId, Arc<Link>>>);

impl Links {
    pub fn get(&self, id: LinkId, bits_per_second: u64) -> Arc<Link> {
        let bytes_per_second = (bits_per_second / 8).max(1);
        let new = || Link {
            id,
            bytes_per_second,
            busy_until: AtomicU64::new(0),
            share: AtomicU64::new(bytes_per_second),
            queue_elsewhere: AtomicU64::new(0),
            carried: Default::default(),
            longest_wait: AtomicU64::new(0),
        };
        self.0.lock().entry(id).or_insert_with(|| Arc::new(new())).clone()
    }

    pub fn all(&self) -> Vec<Arc<Link>> {
        self.0.lock().values().cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::MILLISECOND as MS;

    /// A thousand bytes take a millisecond.
    fn link() -> Arc<Link> {
        Links::default().get(LinkId::Laser(HostId(0), HostId(1)), 8_000_000)
    }

    fn took(link: &Link, lane: Lane, at: Nanos) -> Option<Nanos> {
        link.cross(lane, 1000, at, || at, 2 * MS).map(|crossing| crossing.took)
    }

    #[test]
    fn live_packets_wait_behind_bulk_and_a_full_queue_drops() {
        let link = link();
        assert_eq!(took(&link, Lane::Bulk, 0), Some(MS));
        assert_eq!(took(&link, Lane::Bulk, 0), Some(2 * MS));
        assert_eq!(took(&link, Lane::Live, 0), Some(3 * MS));
        assert_eq!(took(&link, Lane::Live, 0), None);
        assert_eq!(took(&link, Lane::Live, 10 * MS), Some(MS));
        assert_eq!(link.carried(), Bytes { live: 2000, bulk: 2000 });
    }

    #[test]
    fn a_late_thread_is_not_charged_for_what_crossed_meanwhile() {
        let link = link();
        took(&link, Lane::Bulk, 8 * MS);
        assert_eq!(link.cross(Lane::Live, 1000, 0, || 10 * MS, 2 * MS).unwrap().took, MS);
    }

    #[test]
    fn other_machines_leave_the_rest_or_a_fair_share() {
        let link = link();
        link.share_with(&mut [(200_000, 0)]);
        assert_eq!(took(&link, Lane::Bulk, 0), Some(MS * 5 / 4));
        link.share_with(&mut [(1_000_000, 7 * MS), (200_000, 0)]);
        assert_eq!(took(&link, Lane::Live, 10 * MS), Some(7 * MS + MS * 5 / 2));
    }
}
