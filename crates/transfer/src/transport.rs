//! The I/O that a donor's scheduling needs. [`socket`](crate::socket) implements it for real, and a dry run in virtual time.

use std::time::{Duration, Instant};

use bytes::Bytes;
use crossbeam_channel::{Receiver, TryRecvError};
use statite_protocol::{HostId, SessionId};
use statite_sky::{Link, Route, RouteNumber};

use crate::pipe::Packed;
use crate::wire::{Message, PIECE, Stripe, TransferId, Want};

/// The transport gets no more than this at a time, so that a shipment with an earlier deadline can overtake.
pub(crate) const MAX_QUEUED: usize = 4 * PIECE;
/// If the pump wakes late, a shipment may send faster to make up at most this much time.
pub(crate) const CATCH_UP: Duration = Duration::from_millis(2);

/// A donor's copies and its socket.
pub trait Transport {
    type Worker: Worker;

    fn host(&self) -> HostId;
    /// The instant that is this long from now.
    fn deadline(&self, within: Duration) -> Instant;
    /// As [`Donor::size`](crate::Donor::size).
    fn size(&self, session: SessionId) -> u64;
    fn route(&self, to: HostId) -> Option<Route>;
    /// As [`Donor::marked_routes`](crate::Donor::marked_routes).
    fn marked_routes(&self, to: HostId) -> usize;
    fn parallel_links(&self, to: HostId) -> Vec<Link>;
    /// Begins to cut and pack. A delta sync's worker gets the receiver's page hashes from `hashes`.
    fn start(&mut self, id: TransferId, want: Want, hashes: Receiver<Bytes>) -> Result<Self::Worker, String>;
    fn send(&mut self, to: HostId, message: Message);
    fn send_piece(
        &mut self,
        to: HostId,
        route: RouteNumber,
        id: TransferId,
        piece: Bytes,
    ) -> Result<(), String>;
    /// It takes the quickest route. One that cannot be sent is dropped.
    fn send_stripe(&mut self, to: HostId, stripe: Stripe, piece: Bytes);
    /// The bytes of pieces that have yet to leave.
    fn queued(&mut self, to: HostId, route: RouteNumber) -> usize;
    /// The bytes per second at which each piece is spread out.
    fn set_rate(&mut self, to: HostId, route: RouteNumber, rate: u64);
}

/// Cuts and packs one shipment, until it is dropped. `Shipments::tend` must be called whenever it makes progress.
pub trait Worker {
    fn has_cut(&self) -> bool;
    /// What its cut takes in memory.
    fn held(&self) -> u64;
    /// The part of that which is not packed yet.
    fn remaining(&self) -> u64;
    /// Its work no longer gives way to apps'.
    fn keep_core(&self) {}
    fn next_piece(&mut self) -> Result<Packed, TryRecvError>;
}
