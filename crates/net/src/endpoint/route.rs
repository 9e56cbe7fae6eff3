//! What an endpoint keeps per peer, whichever connection happens to lead there.

use std::time::Instant;

use quinn_proto::ConnectionHandle;

use super::back_off::BackOff;
use super::timing::KEEP_UNSENT_FOR;
use crate::lanes::{Lane, Pacer, Queue};
use crate::link::Link;
use crate::parcels::Outbox;

pub(super) struct Route {
    /// Authenticated connections. All are read; only the first is written, which keeps lanes in order.
    pub open: Vec<ConnectionHandle>,
    /// Our outgoing connections whose handshakes have not finished.
    pub attempts: Vec<ConnectionHandle>,
    /// When the owner last asked for this peer while it was not connected.
    pub wanted_at: Instant,
    pub dial_after: Instant,
    pub back_off: BackOff,
    /// Since when messages have been waiting for a connection.
    pub unsent_since: Option<Instant>,
    pub pacer: Pacer,
    /// By route number, up to the highest that has been used.
    pub outboxes: Vec<Outbox>,
    /// In order of lane.
    queues: Vec<(Lane, Queue)>,
}

impl Route {
    pub fn new(rate: u64, now: Instant) -> Self {
        Self {
            open: Vec::new(),
            attempts: Vec::new(),
            wanted_at: now,
            dial_after: now,
            back_off: BackOff::default(),
            unsent_since: None,
            pacer: Pacer::new(rate, now),
            outboxes: Vec::new(),
            queues: Vec::new(),
        }
    }

    pub fn current(&self) -> Option<ConnectionHandle> {
        self.open.first().copied()
    }

    pub fn queue(&mut self, lane: Lane) -> &mut Queue {
        let at = self.queues.binary_search_by_key(&lane, |(lane, _)| *lane).unwrap_or_else(|at| {
            self.queues.insert(at, (lane, Queue::default()));
            at
        });
        &mut self.queues[at].1
    }

    pub fn queued(&self, lane: Lane) -> usize {
        self.queues.iter().find(|(known, _)| *known == lane).map_or(0, |(_, queue)| queue.len())
    }

    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(|(_, queue)| queue.len() == 0)
            && self.outboxes.iter().all(|it| it.waiting.is_empty())
    }

    /// A queue may begin in the middle of a message, so it cannot outlive the connection it fed.
    pub fn drop_queues(&mut self) {
        self.queues.clear();
        self.outboxes.iter_mut().for_each(|it| it.waiting.clear());
    }

    /// Drops the queues if they have waited too long for a connection. Returns whether it did.
    pub fn drop_stale_queues(&mut self, now: Instant) -> bool {
        let is_stale = !self.is_empty() && *self.unsent_since.get_or_insert(now) + KEEP_UNSENT_FOR <= now;
        if is_stale {
            self.unsent_since = None;
            self.drop_queues();
        }
        is_stale
    }

    /// Feeds the lanes to `link`. Returns when to come back, if it was pacing that held some back.
    pub fn feed(&mut self, link: &mut Link, now: Instant) -> Option<Instant> {
        if self.is_empty() {
            return None;
        }
        let allowance = self.pacer.allowance(now);
        let mut left = allowance;
        for (lane, queue) in self.queues.iter_mut().filter(|(_, queue)| queue.len() > 0) {
            left -= link.write(*lane, queue, left);
        }
        self.pacer.spend(allowance - left);
        (left == 0).then(|| self.pacer.next_step())
    }
}
