//! Runs timers, and turns queued messages into packets.

use std::time::Instant;

use quinn_proto::ConnectionHandle;

use super::Endpoint;
use super::lifecycle::{CloseReason, handshake_deadline};
use crate::link::Stage;

impl Endpoint {
    /// Runs the timers that are due and sends what may be sent. No datagram outlives this call.
    pub fn flush(&mut self) {
        let now = Instant::now();
        self.review_if_due(now);
        self.recheck_time(now);
        self.links.touch_due(now);
        self.flush_links(now);
        // Handshakes are slow, so they come after whatever is waiting to leave.
        if self.pending_dials.due.is_some_and(|due| due <= now) {
            self.dial_pending(now);
        }
        self.admit(now);
        self.flush_links(now);
    }

    fn flush_links(&mut self, now: Instant) {
        while let Some(handle) = self.links.pop_dirty() {
            self.flush_link(handle, now);
        }
    }

    fn flush_link(&mut self, handle: ConnectionHandle, now: Instant) {
        let link = self.links.get_mut(handle);
        let handshake = handshake_deadline(link);
        if handshake.is_some_and(|deadline| deadline <= now) || !link.probe_if_due(now) {
            return self.end(handle, CloseReason::Lost, now);
        }
        link.end_packet();
        link.follow_peer(&mut self.socket, now);
        if link.quic.poll_timeout().is_some_and(|deadline| deadline <= now) {
            link.quic.handle_timeout(now);
            if !self.poll_link(handle, now) {
                return;
            }
        }
        let link = self.links.get_mut(handle);
        let route = match link.stage {
            Stage::Open(peer) => self.routes.get_mut(&peer).filter(|route| route.current() == Some(handle)),
            _ => None,
        };
        let paced = route.and_then(|route| route.feed(link, now));
        link.transmit(&mut self.socket, now);
        let deadline = [link.next_deadline(now), handshake, paced].into_iter().flatten().min();
        self.links.set_deadline(handle, deadline);
    }
}
