//! Runs timers, and turns queued messages into packets.

use std::time::{Duration, Instant};

use quinn_proto::ConnectionHandle;

use super::Endpoint;
use super::lifecycle::CloseReason;
use crate::address::Plane;
use crate::link::Stage;

/// A busy live connection carries a message every millisecond. A packet of QUIC's own, such as an acknowledgement,
/// would cost as much as that and wake the peer. So for this long after a message, those wait for the next.
const NEXT_MESSAGE_WITHIN: Duration = Duration::from_micros(1500);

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
        self.flush_own_packets(handle, now);
        let link = self.links.get_mut(handle);
        if std::mem::take(&mut link.needs_quic) || link.is_urgent() {
            self.flush_quic(handle, now);
        }
        if self.links.contains(handle) {
            let link = self.links.get(handle);
            let own = link.own.as_ref().and_then(|it| it.deadline());
            self.links.set_deadline(handle, own.into_iter().chain(link.quic_deadline).min());
        }
    }

    fn flush_quic(&mut self, handle: ConnectionHandle, now: Instant) {
        let link = self.links.get_mut(handle);
        let has_message = link.is_urgent()
            || matches!(link.stage, Stage::Open(peer) if self.routes.get(&peer).is_some_and(|it| !it.is_empty()));
        if has_message && self.config.plane == Plane::Live {
            link.quiet_until = now + NEXT_MESSAGE_WITHIN;
        }
        let quiet_until = link.quiet_until;
        if !has_message && now < quiet_until {
            return link.quic_deadline = Some(quiet_until);
        }
        let handshake = self.handshake_deadline(handle, now);
        let link = self.links.get_mut(handle);
        if handshake.is_some_and(|deadline| deadline <= now) || !link.probe_if_due(now) {
            return self.end(handle, CloseReason::Lost, now);
        }
        link.follow_peer(&mut self.socket, now);
        if link.quic.poll_timeout().is_some_and(|deadline| deadline <= now) {
            link.quic.handle_timeout(now);
            if !self.poll_link(handle, now) {
                return;
            }
        }
        let Ok(parcels_due) = self.flush_parcels(handle, now) else {
            return self.end(handle, CloseReason::Lost, now);
        };
        let link = self.links.get_mut(handle);
        let route = match link.stage {
            Stage::Open(peer) => self.routes.get_mut(&peer).filter(|route| route.current() == Some(handle)),
            _ => None,
        };
        let paced = route.and_then(|route| route.feed(link, now));
        link.transmit(&mut self.socket, now);
        link.quic_deadline =
            [link.next_deadline(now).map(|it| it.max(quiet_until)), handshake, paced, parcels_due]
                .into_iter()
                .flatten()
                .min();
        if has_message {
            self.try_own_packets(handle, now);
        }
    }
}
