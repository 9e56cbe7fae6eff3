//! A second route between two hosts, through the forwarder at a site that both are in range of.
//!
//! A message is always sent on its lane of the two hosts' direct connection. A sealed copy may also go through
//! the forwarder, and the receiver takes whichever comes first. So there is no failure to detect and nothing to
//! switch back: a forwarder can only make a message arrive sooner. Each of the connections keeps to one path,
//! and so to one round trip and one congestion window.

use std::time::Instant;

use bytes::Bytes;
use statite_sky::{HostId, SiteName, StationId};

use super::{Endpoint, SendError};
use crate::envelope::Header;
use crate::event::{Event, Peer};
use crate::identity::Identity;
use crate::lanes::Lane;
use crate::link::Link;

/// How a message's copy travels.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Forwarding {
    pub site: SiteName,
    /// The receiver, or a host near it that passes the copy on. It must be in range of the site.
    pub via: HostId,
    /// Messages of one flow stay in order, and may overtake others in their lane. A flow keeps to one lane, and
    /// must have no messages that were sent by [`Endpoint::send`].
    pub flow: u128,
}

impl Endpoint {
    /// As [`send`](Self::send), with a copy through a station or forwarder of the site, if one is connected. Returns whether a
    /// copy left. A flow's first message has none, so that those after it cannot overtake any before it.
    pub fn send_forwarded(
        &mut self,
        to: HostId,
        lane: Lane,
        bytes: Bytes,
        way: Forwarding,
    ) -> Result<bool, SendError> {
        self.send(to, lane, bytes.clone())?;
        // The flow advances without a forwarder too, or the first copy after its return would overtake these messages.
        let envelope = self.seal_last(to, lane, &bytes, way);
        let copy = self.forwarder_at(way.site).zip(envelope);
        Ok(copy.is_some_and(|(forwarder, envelope)| self.send(forwarder, lane, envelope).is_ok()))
    }

    /// One that has died stays connected for a while, so the one with the fewest unanswered probes is taken.
    fn forwarder_at(&self, site: SiteName) -> Option<Peer> {
        let is_at_site = |peer: &Peer| matches!(*peer, Peer::Forwarder(at) | Peer::Station(StationId { site: at, .. }) if at == site);
        self.peers()
            .filter(is_at_site)
            .min_by_key(|&peer| (self.current(peer).map(Link::unanswered_probes), peer))
    }

    fn seal_last(&mut self, to: HostId, lane: Lane, message: &[u8], way: Forwarding) -> Option<Bytes> {
        let Identity::Host(own) = self.config.credential.identity() else { return None };
        let route = self.routes.get_mut(&to.into())?;
        // A queue lives exactly as long as its connection, so the receiver numbers the messages in the same way.
        let (number, link) = (route.queue(lane).pushed() - 1, self.links.get_mut(route.current()?));
        let after = link.flows.advance(lane, way.flow, number, Instant::now())?;
        link.envelope_keys()?.seal(Header { from: own.host, to, via: way.via, lane, number, after }, message)
    }

    /// All that a forwarder does: passes a message from a host to the host that its envelope names. Returns false
    /// if it was dropped.
    pub fn forward(&mut self, from: HostId, envelope: Bytes) -> bool {
        let header = Header::of(&envelope).filter(|it| it.from == from && self.is_connected(it.via));
        header.is_some_and(|Header { via, lane, .. }| self.send(via, lane, envelope).is_ok())
    }

    /// Replaces the envelopes among the events from `first` on with their messages. Those go ahead of the other
    /// events, because a host relays a copy before it handles its own messages.
    pub(super) fn open_envelopes(&mut self, first: usize) {
        let is_envelope = |event: &Event| {
            matches!(
                event,
                Event::Message { from: Peer::Forwarder(_), .. }
                    | Event::Message { from: Peer::Host(_), lane: Lane::RELAY, .. }
            ) || matches!(event, Event::Message { from: Peer::Station(_), lane, .. } if *lane < Lane::RELAY)
        };
        if !self.events[first..].iter().any(is_envelope) {
            return;
        }
        let (envelopes, others): (Vec<_>, Vec<_>) = self.events.drain(first..).partition(is_envelope);
        for event in envelopes {
            if let Event::Message { from, bytes, .. } = event {
                self.open_envelope(from, bytes);
            }
        }
        self.events.extend(others);
    }

    fn open_envelope(&mut self, carrier: Peer, envelope: Bytes) {
        let (Identity::Host(own), Some(header)) = (self.config.credential.identity(), Header::of(&envelope))
        else {
            return;
        };
        if header.to != own.host {
            if matches!(carrier, Peer::Forwarder(_) | Peer::Station(_)) && self.is_connected(header.to) {
                let _ = self.send(header.to, Lane::RELAY, envelope);
            }
            return;
        }
        let (from, lane) = (Peer::Host(header.from), header.lane);
        // Hosts that dialled each other at once have two connections, and only one has the key.
        for &handle in self.routes.get(&from).iter().flat_map(|route| &route.open) {
            let link = self.links.get_mut(handle);
            if let Some(message) = link.envelope_keys().and_then(|keys| keys.open(&envelope)) {
                return link.on_copy(header, message, |bytes| {
                    self.events.push(Event::Message { from, lane, bytes });
                });
            }
        }
    }
}
