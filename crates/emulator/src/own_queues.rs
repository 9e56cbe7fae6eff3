//! The queues that one thread's packets alone would make.
//!
//! A [link](crate::link::Link::cross) charges only the wait that remains when a thread gets to a packet. A thread that
//! reads a burst late would then deliver it faster than the link can carry it. So each packet is also charged for the
//! thread's own packets ahead of it, by the times at which they reached the link.

use rustc_hash::FxHashMap;

use crate::LinkId;
use crate::clock::Nanos;
use crate::link::Class;

#[derive(Default)]
pub(crate) struct OwnQueues(FxHashMap<(LinkId, Class), Backlog>);

#[derive(Default)]
struct Backlog {
    at: Nanos,
    length: Nanos,
}

impl OwnQueues {
    /// Adds a train that reached the link `at`. Returns the least time in which it can cross.
    pub fn cross(&mut self, queue: (LinkId, Class), at: Nanos, sending: Nanos) -> Nanos {
        let backlog = self.0.entry(queue).or_default();
        backlog.length = backlog.length.saturating_sub(at.saturating_sub(backlog.at)) + sending;
        backlog.at = backlog.at.max(at);
        backlog.length
    }

    pub fn forget_empty(&mut self, at: Nanos) {
        self.0.retain(|_, backlog| backlog.at + backlog.length > at);
    }
}

#[cfg(test)]
mod tests {
    use statite_sky::HostId;

    use super::*;

    #[test]
    fn a_burst_crosses_at_the_links_rate_and_an_idle_link_adds_no_wait() {
        let mut queues = OwnQueues::default();
        let mut took = |to, at| queues.cross((LinkId::Laser(HostId(0), HostId(to)), Class::Ordinary), at, 10);
        assert_eq!([took(1, 100), took(1, 100), took(1, 105), took(2, 105)], [10, 20, 25, 10]);
        // A train that is admitted out of turn waits for the other's bytes, and not for the time between the two.
        assert_eq!([took(1, 900), took(1, 500)], [10, 20]);
    }
}
