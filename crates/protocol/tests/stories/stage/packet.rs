//! What travels between hosts, stations and clients.

use statite_protocol::ClientId;
use statite_protocol::wire::{ClientMessage, FromStation, HostMessage, PeerMessage, ToStation};

/// Every link takes this many milliseconds, unless the [`Mesh`](super::Mesh) says otherwise.
pub const HOP: u64 = 4;
/// The round trip from a source to its stations.
pub const NOTING: u64 = 2 * HOP;

pub(super) enum Packet {
    Peer(usize, usize, PeerMessage),
    Up(usize, ClientMessage),
    Down(usize, HostMessage),
    /// Between a host and the processes that hold this token.
    From(ClientId, usize, ClientMessage),
    To(ClientId, usize, HostMessage),
    /// From a host to a station, and back.
    ToStation(usize, usize, ToStation),
    FromStation(usize, usize, FromStation),
}
