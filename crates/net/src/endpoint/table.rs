//! The connections, kept so that an iteration of the loop touches only those with something to do.

use std::time::{Duration, Instant};

use quinn_proto::ConnectionHandle;

use crate::link::Link;

const NEVER: u64 = u64::MAX;
const VACANT: &str = "a handle is forgotten together with its link";

pub(super) struct Table {
    links: Vec<Option<Box<Link>>>,
    /// Nanoseconds after `origin`. Nearly every packet moves a deadline, so scanning a few cache lines
    /// of integers is cheaper than keeping a heap in order.
    deadlines: Vec<u64>,
    origin: Instant,
    dirty: Vec<ConnectionHandle>,
}

impl Table {
    pub fn new(origin: Instant) -> Self {
        Self { links: Vec::new(), deadlines: Vec::new(), origin, dirty: Vec::new() }
    }

    pub fn insert(&mut self, handle: ConnectionHandle, link: Link) {
        if self.links.len() <= handle.0 {
            self.links.resize_with(handle.0 + 1, || None);
            self.deadlines.resize(handle.0 + 1, NEVER);
        }
        self.links[handle.0] = Some(Box::new(link));
        self.touch(handle);
    }

    pub fn remove(&mut self, handle: ConnectionHandle) -> Box<Link> {
        self.deadlines[handle.0] = NEVER;
        self.dirty.retain(|dirty| *dirty != handle);
        self.links[handle.0].take().expect(VACANT)
    }

    pub fn handles(&self) -> Vec<ConnectionHandle> {
        (0..self.links.len()).filter(|&at| self.links[at].is_some()).map(ConnectionHandle).collect()
    }

    pub fn contains(&self, handle: ConnectionHandle) -> bool {
        self.links.get(handle.0).is_some_and(Option::is_some)
    }

    pub fn get(&self, handle: ConnectionHandle) -> &Link {
        self.links[handle.0].as_deref().expect(VACANT)
    }

    /// For changes made while the link is being flushed.
    pub fn get_mut(&mut self, handle: ConnectionHandle) -> &mut Link {
        self.links[handle.0].as_deref_mut().expect(VACANT)
    }

    /// For changes that the next flush must act on.
    pub fn touch(&mut self, handle: ConnectionHandle) -> &mut Link {
        let link = self.touch_own_packets(handle);
        link.needs_quic = true;
        link
    }

    /// As `touch`, but the flush leaves QUIC alone unless it has a datagram.
    pub fn touch_own_packets(&mut self, handle: ConnectionHandle) -> &mut Link {
        let link = self.links[handle.0].as_deref_mut().expect(VACANT);
        if !std::mem::replace(&mut link.dirty, true) {
            self.dirty.push(handle);
        }
        link
    }

    pub fn touch_due(&mut self, now: Instant) {
        let now = self.nanos(now);
        for at in 0..self.deadlines.len() {
            if self.deadlines[at] <= now {
                self.touch(ConnectionHandle(at));
            }
        }
    }

    /// Last in, first out: answers just written go before acknowledgements of what came in.
    pub fn pop_dirty(&mut self) -> Option<ConnectionHandle> {
        let handle = self.dirty.pop()?;
        self.get_mut(handle).dirty = false;
        Some(handle)
    }

    pub fn set_deadline(&mut self, handle: ConnectionHandle, deadline: Option<Instant>) {
        self.deadlines[handle.0] = deadline.map_or(NEVER, |deadline| self.nanos(deadline));
    }

    /// When a flush is next needed, which is at once if any link is dirty.
    pub fn next_deadline(&self) -> Option<Instant> {
        if !self.dirty.is_empty() {
            return Some(self.origin);
        }
        let earliest = self.deadlines.iter().copied().min().filter(|&earliest| earliest != NEVER)?;
        Some(self.origin + Duration::from_nanos(earliest))
    }

    fn nanos(&self, instant: Instant) -> u64 {
        instant.saturating_duration_since(self.origin).as_nanos() as u64
    }
}
