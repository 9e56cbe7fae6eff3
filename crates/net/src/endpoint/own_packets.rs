//! The endpoint's side of [our own packets](crate::own_packets): which connections have them, and how their messages pass to
//! the streams.

use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use quinn_proto::ConnectionHandle;

use super::Endpoint;
use super::route::Route;
use crate::address::Plane;
use crate::event::Peer;
use crate::identity::Identity;
use crate::lanes::Lane;
use crate::link::{Link, Stage};
use crate::own_packets::{Name, OwnPackets};

/// QUIC sees none of our packets, and would take the connection for idle.
const PING_EVERY: Duration = Duration::from_secs(1);
/// Only QUIC can tell that a peer whose report is overdue has restarted.
const PING_SILENT_PEER_EVERY: Duration = Duration::from_millis(20);

impl Endpoint {
    /// Only hosts and stations have them. Other connections are seldom busy, and their addresses may change.
    pub(super) fn set_up_own_packets(&mut self, handle: ConnectionHandle, now: Instant) -> Option<()> {
        let link = self.links.get_mut(handle);
        let ends = [self.config.credential.identity(), link.peer_info.as_ref()?.certificate.identity];
        let is_busy = |end| matches!(end, Identity::Host(_) | Identity::Station(_));
        if self.config.plane == Plane::Live && ends.into_iter().all(is_busy) {
            let own = OwnPackets::new(&link.quic, link.quic.side(), Link::measure(&link.quic), now)?;
            self.own_packet_names.entry(own.name()).or_insert(handle);
            link.own = Some(Box::new(own));
        }
        Some(())
    }

    pub(super) fn receive_own_packet(&mut self, name: Name, packet: BytesMut, now: Instant) {
        let Some(&handle) = self.own_packet_names.get(&name) else { return };
        let (first, link) = (self.events.len(), self.links.touch_own_packets(handle));
        link.receive_own_packet(packet, now, &mut self.events);
        self.read_datagrams(handle, now);
        self.open_envelopes(first);
    }

    /// They leave before QUIC's, which hold whatever was sent after them.
    pub(super) fn flush_own_packets(&mut self, handle: ConnectionHandle, now: Instant) {
        let link = self.links.get_mut(handle);
        link.end_packet();
        let (Some(own), Stage::Open(peer)) = (&mut link.own, link.stage) else { return };
        let is_late = own.pause_if_late(now);
        if !own.is_open() && own.is_unanswered() {
            return_to_streams(own, current_route(&mut self.routes, peer, handle));
        }
        link.needs_quic |= !own.is_open();
        let interval = if own.is_report_overdue(now) { PING_SILENT_PEER_EVERY } else { PING_EVERY };
        let has_sent = link.transmit_own_packets(&mut self.socket, now);
        if is_late || (has_sent && now >= link.pinged_at + interval.min(self.config.idle_timeout / 4)) {
            link.ping(now);
        }
    }

    /// For a connection on which QUIC has just carried something.
    pub(super) fn try_own_packets(&mut self, handle: ConnectionHandle, now: Instant) {
        let link = self.links.get_mut(handle);
        let (Some(own), Stage::Open(peer)) = (&mut link.own, link.stage) else { return };
        if current_route(&mut self.routes, peer, handle).is_some_and(|route| route.is_empty()) {
            own.try_to_open(now, || Link::measure(&link.quic));
            link.transmit_own_packets(&mut self.socket, now);
        }
    }
}

/// Returns the message if it must go on its stream. Those that went ahead of it in our own packets are then there too.
pub(super) fn send_in_own_packets(
    link: &mut Link,
    route: &mut Route,
    lane: Lane,
    bytes: Bytes,
) -> Option<Bytes> {
    let Some(own) = &mut link.own else { return Some(bytes) };
    if own.is_open() {
        let now = Instant::now();
        if own.takes(bytes.len()) && bytes.len() <= route.pacer.allowance(now) {
            route.pacer.spend(bytes.len());
            own.push_message(lane, route.queue(lane).take_number(), bytes, now);
            link.used = true;
            return None;
        }
        own.pause(now);
    }
    return_to_streams(own, Some(route));
    Some(bytes)
}

/// Without a route the connection has been replaced, and the owner told that messages may be lost.
fn return_to_streams(own: &mut OwnPackets, mut route: Option<&mut Route>) {
    for it in own.take_unreported() {
        if let Some(route) = &mut route {
            route.queue(it.lane).push_numbered(it.number, it.bytes);
        }
    }
}

fn current_route(
    routes: &mut rustc_hash::FxHashMap<Peer, Route>,
    peer: Peer,
    handle: ConnectionHandle,
) -> Option<&mut Route> {
    routes.get_mut(&peer).filter(|route| route.current() == Some(handle))
}
