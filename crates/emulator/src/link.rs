//! A directed link: one first-in, first-out queue shared by everything that crosses it. If the sky's links honour
//! marks, packets that have none wait only for each other.
//!
//! A queue holds no packets. It is a single number, the time at which the link will have sent all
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
    /// By [`Class`].
    queues: [Queue; 2],
    carried: [AtomicU64; 2],
    dropped: [AtomicU64; 2],
    longest_wait: AtomicU64,
    peak_elsewhere: AtomicU64,
}

/// What a packet waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Class {
    /// Everything that the link has admitted.
    Ordinary,
    /// Only other packets of this class.
    Preferred,
}

impl Class {
    pub const ALL: [Self; 2] = [Self::Ordinary, Self::Preferred];
}

#[derive(Default)]
struct Queue {
    busy_until: AtomicU64,
    /// This machine's share of the link, in bytes per second.
    share: AtomicU64,
    /// The longest queue that another machine has for this link.
    queue_elsewhere: AtomicU64,
    admitted: AtomicU64,
}

impl Queue {
    /// Returns the crossing, and the part of its time that was spent waiting.
    fn admit(
        &self,
        bytes: u64,
        at: Nanos,
        now: impl Fn() -> Nanos,
        limit: Nanos,
    ) -> Option<(Crossing, Nanos)> {
        let sending = bytes * SECOND / self.share.load(Relaxed);
        let wait = |busy_until: Nanos| busy_until.saturating_sub(now());
        let leaves = |busy_until: Nanos| busy_until.max(at) + sending;
        let ahead = (self.busy_until)
            .fetch_update(Relaxed, Relaxed, |until| (wait(until) <= limit).then(|| leaves(until)))
            .ok()?;
        let waited = wait(ahead).max(self.queue_elsewhere.load(Relaxed));
        self.admitted.fetch_add(bytes, Relaxed);
        Some((Crossing { leaves: leaves(ahead), took: waited + sending, sending }, waited))
    }
}

/// A train's passage over one link.
pub(crate) struct Crossing {
    /// When its last byte leaves.
    pub leaves: Nanos,
    /// The delay to charge it.
    pub took: Nanos,
    /// The part of that for which the link sends it.
    pub sending: Nanos,
}

impl Link {
    /// Admits bytes that reached the link `at`, unless they would wait longer than `queue`.
    ///
    /// Only the wait that remains at `now` is charged. While a thread is descheduled, other threads advance
    /// `busy_until`. That delay is the relay's lateness and must not count as queueing. For the same reason the clock
    /// is read after `busy_until`.
    pub fn cross(
        &self,
        (lane, class): (Lane, Class),
        bytes: u64,
        at: Nanos,
        now: impl Fn() -> Nanos,
        queue: Nanos,
    ) -> Option<Crossing> {
        let Some((crossing, waited)) = self.queues[class as usize].admit(bytes, at, now, queue) else {
            self.dropped[lane as usize].fetch_add(bytes, Relaxed);
            return None;
        };
        if class == Class::Preferred {
            // Ordinary packets that are admitted already keep their times, so later ones wait for these bytes instead.
            self.queues[Class::Ordinary as usize].admit(bytes, at, || at, Nanos::MAX);
        }
        self.carried[lane as usize].fetch_add(bytes, Relaxed);
        self.longest_wait.fetch_max(waited, Relaxed);
        Some(crossing)
    }

    pub fn carried(&self) -> Bytes {
        self.carried.each_ref().map(|bytes| bytes.load(Relaxed)).into()
    }

    /// What has met a full queue.
    pub fn dropped(&self) -> Bytes {
        self.dropped.each_ref().map(|bytes| bytes.load(Relaxed)).into()
    }

    /// All the bytes that a packet of this class would ever have had to wait for.
    pub fn admitted(&self, class: Class) -> u64 {
        self.queues[class as usize].admitted.load(Relaxed)
    }

    pub fn backlog(&self, class: Class, now: impl Fn() -> Nanos) -> Nanos {
        self.queues[class as usize].busy_until.load(Relaxed).saturating_sub(now())
    }

    pub fn longest_wait(&self) -> Nanos {
        self.longest_wait.load(Relaxed)
    }

    /// The highest rate that other machines have reported together, since this was last called.
    pub fn take_peak_elsewhere(&self) -> u64 {
        self.peak_elsewhere.swap(0, Relaxed)
    }

    /// Sets this machine's share from the rates and backlogs that other machines report.
    ///
    /// This machine may use whatever they leave, and never less than its max-min fair share, so that
    /// a link which one machine has filled can still be shared by the next.
    pub fn share_with(&self, class: Class, others: &mut [(u64, Nanos)]) {
        self.peak_elsewhere.fetch_max(others.iter().map(|(rate, _)| rate).sum(), Relaxed);
        others.sort_unstable();
        let mut share = self.bytes_per_second;
        for (served, (rate, _)) in others.iter().enumerate() {
            let contenders = (others.len() - served + 1) as u64;
            share -= (*rate).min(share / contenders);
        }
        let queue = &self.queues[class as usize];
        queue.share.store(share.max(1), Relaxed);
        queue.queue_elsewhere.store(others.iter().map(|&(_, backlog)| backlog).max().unwrap_or(0), Relaxed);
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
            queues: Class::ALL.map(|_| Queue { share: bytes_per_second.into(), ..Queue::default() }),
            dropped: Default::default(),
            carried: Default::default(),
            longest_wait: AtomicU64::new(0),
            peak_elsewhere: AtomicU64::new(0),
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
        link.cross((lane, Class::Ordinary), 1000, at, || at, 2 * MS).map(|crossing| crossing.took)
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
        assert_eq!(link.dropped(), Bytes { live: 1000, bulk: 0 });
    }

    #[test]
    fn preferred_packets_pass_a_full_queue_and_still_take_their_share_of_the_link() {
        let link = link();
        while took(&link, Lane::Bulk, 0).is_some() {}
        let preferred =
            || link.cross((Lane::Live, Class::Preferred), 1000, 0, || 0, 2 * MS).map(|it| it.took);
        assert_eq!([(); 4].map(|()| preferred()), [Some(MS), Some(2 * MS), Some(3 * MS), None]);
        assert_eq!([3, 4].map(|ms| took(&link, Lane::Bulk, ms * MS)), [None, Some(3 * MS)]);
    }

    #[test]
    fn a_late_thread_is_not_charged_for_what_crossed_meanwhile() {
        let link = link();
        took(&link, Lane::Bulk, 8 * MS);
        assert_eq!(link.cross((Lane::Live, Class::Ordinary), 1000, 0, || 10 * MS, 2 * MS).unwrap().took, MS);
    }

    #[test]
    fn other_machines_leave_the_rest_or_a_fair_share() {
        let link = link();
        link.share_with(Class::Ordinary, &mut [(200_000, 0)]);
        assert_eq!(took(&link, Lane::Bulk, 0), Some(MS * 5 / 4));
        link.share_with(Class::Ordinary, &mut [(1_000_000, 7 * MS), (200_000, 0)]);
        assert_eq!(took(&link, Lane::Live, 10 * MS), Some(7 * MS + MS * 5 / 2));
    }
}
