//! The endpoint's side of [parcels](crate::parcels): which connection each belongs to.

use std::time::Instant;

use bytes::Bytes;
use quinn_proto::ConnectionHandle;
use statite_sky::{HostId, RouteNumber};

use super::{Endpoint, SendError};
use crate::address::Plane;
use crate::event::{Event, Peer};
use crate::lanes::{Lane, Pacer};
use crate::link::Stage;
use crate::parcels::{Exhausted, MAX_PARCEL, Outbox, Parcels};

impl Endpoint {
    /// Queues a reliable message that may overtake others, and whose packets are marked to give way. It arrives in
    /// [`Lane::PARCELS`]. Only endpoints of the bulk plane take these.
    pub fn send_parcel(&mut self, to: HostId, route: RouteNumber, bytes: Bytes) -> Result<(), SendError> {
        if bytes.len() > MAX_PARCEL {
            return Err(SendError::TooLarge { size: bytes.len(), limit: MAX_PARCEL });
        }
        if self.queued_parcels(to, route) >= self.config.queue_bytes {
            return Err(SendError::Full);
        }
        self.outbox(to, route).map(|outbox| outbox.waiting.push_back(bytes))
    }

    /// The bytes of parcels that have not begun to leave.
    pub fn queued_parcels(&self, to: HostId, route: RouteNumber) -> usize {
        let outbox = self.routes.get(&to.into()).and_then(|peer| peer.outboxes.get(route.index()));
        outbox.map_or(0, |outbox| outbox.waiting.iter().map(Bytes::len).sum())
    }

    /// As [`set_rate`](Self::set_rate), for the parcels on one route.
    pub fn set_parcel_rate(&mut self, to: HostId, route: RouteNumber, bytes_per_second: u64) {
        if let Ok(outbox) = self.outbox(to, route) {
            outbox.pacer.set_rate(bytes_per_second, Instant::now());
        }
    }

    fn outbox(&mut self, to: HostId, route: RouteNumber) -> Result<&mut Outbox, SendError> {
        let rate = self.config.rate;
        if let Some(handle) = self.route(to.into())?.current() {
            self.links.touch(handle).used = true;
        }
        let outboxes = &mut self.route(to.into())?.outboxes;
        let new = || Outbox { waiting: <_>::default(), pacer: Pacer::new(rate, Instant::now()) };
        outboxes.resize_with(outboxes.len().max(route.index() + 1), new);
        Ok(&mut outboxes[route.index()])
    }

    fn parcels_of(&mut self, handle: ConnectionHandle, now: Instant) -> Option<(HostId, &mut Parcels)> {
        let is_bulk = matches!(self.config.plane, Plane::Bulk);
        let link = (is_bulk && self.links.contains(handle)).then(|| self.links.get_mut(handle))?;
        let Stage::Open(Peer::Host(host)) = link.stage else { return None };
        if link.parcels.is_none() {
            link.parcels = Parcels::of(&link.quic, now).map(Box::new);
        }
        Some((host, link.parcels.as_mut()?))
    }

    /// `likely` is the connection of the packet before.
    pub(super) fn receive_parcel_packet(
        &mut self,
        packet: &mut [u8],
        likely: &mut Option<ConnectionHandle>,
        now: Instant,
    ) -> Option<()> {
        let owns =
            |this: &mut Self, handle| this.parcels_of(handle, now).is_some_and(|(_, it)| it.owns(packet));
        if matches!(self.config.plane, Plane::Bulk) && !likely.is_some_and(|handle| owns(self, handle)) {
            *likely = self.links.handles().into_iter().find(|&handle| owns(self, handle));
        }
        let (from, parcels) = self.parcels_of((*likely)?, now)?;
        let whole = parcels.receive(packet, now);
        self.links.touch((*likely)?);
        self.events.push(Event::Message { from: from.into(), lane: Lane::PARCELS, bytes: whole? });
        Some(())
    }

    /// Returns when to call again.
    pub(super) fn flush_parcels(
        &mut self,
        handle: ConnectionHandle,
        now: Instant,
    ) -> Result<Option<Instant>, Exhausted> {
        let Some((host, _)) = self.parcels_of(handle, now) else { return Ok(None) };
        let link = self.links.get_mut(handle);
        let (Some(parcels), Some(peer)) = (&mut link.parcels, self.routes.get_mut(&host.into())) else {
            return Ok(None);
        };
        let is_current = peer.current() == Some(handle);
        parcels.transmit(&mut link.quic, &mut peer.outboxes, is_current, &mut self.socket, now)
    }
}
