//! Tells a disk that is slow from one that has stalled once, by how long this host's log takes to sync.

use std::collections::VecDeque;
use std::time::Duration;

use crate::{Ticket, Time};

/// A follower that takes this long to acknowledge does not count as keeping up.
const SLOW: Duration = Duration::from_millis(150);
/// Slow syncs with less than this between them belong to one slow period.
const GAP: Duration = Duration::from_secs(1);
const STALLED_AFTER: Duration = Duration::from_secs(2);
/// Operators are told later than sources, since a disk that is only busy can stall.
const HUNG_AFTER: Duration = Duration::from_secs(5);
/// Beyond this much unsynced log in all sessions together, followers drop entries and sources stop running turns. It
/// is half of what the store takes, which leaves room for turns that have begun and for writes that cannot wait.
const UNSYNCED_LIMIT: usize = 512 << 20;

#[derive(Default)]
pub(crate) struct SyncTimes {
    /// Each unsynced batch, when it was submitted, and its size.
    pending: VecDeque<(Ticket, Time, usize)>,
    pending_bytes: usize,
    /// When the first slow sync of the latest slow period began, and when the last ended.
    slow_period: Option<(Time, Time)>,
}

impl SyncTimes {
    pub fn submitted(&mut self, now: Time, ticket: Ticket, bytes: usize) {
        self.pending.push_back((ticket, now, bytes));
        self.pending_bytes += bytes;
    }

    pub fn is_backed_up(&self) -> bool {
        self.pending_bytes > UNSYNCED_LIMIT
    }

    pub fn synced(&mut self, now: Time, through: Ticket) {
        while let Some((_, began, bytes)) = self.pending.pop_front_if(|(ticket, ..)| *ticket <= through) {
            self.pending_bytes -= bytes;
            if now.since(began) > SLOW {
                self.slow_period = Some((self.slow_period_at(began).map_or(began, |(first, _)| first), now));
            }
        }
    }

    /// For how long syncs have been slow; zero if they are not.
    pub fn slow_for(&self, now: Time) -> Duration {
        self.slow_period_at(now).map_or(Duration::ZERO, |(first, last)| last.since(first))
    }

    pub fn is_behind(&self, now: Time) -> bool {
        self.longest_wait(now) > SLOW
    }

    /// Whether a write has waited for so long that the disk is probably taking none.
    pub fn is_stalled(&self, now: Time) -> bool {
        self.longest_wait(now) > STALLED_AFTER
    }

    pub fn is_hung(&self, now: Time) -> bool {
        self.longest_wait(now) > HUNG_AFTER
    }

    fn longest_wait(&self, now: Time) -> Duration {
        self.pending.front().map_or(Duration::ZERO, |&(_, began, _)| now.since(began))
    }

    fn slow_period_at(&self, time: Time) -> Option<(Time, Time)> {
        self.slow_period.filter(|&(_, last)| time.since(last) < GAP)
    }
}
