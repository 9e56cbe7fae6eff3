//! What travels between hosts and clients.

use statite_protocol::ClientId;
use statite_protocol::wire::{ClientMessage, HostMessage, PeerMessage};

/// Every link takes this many milliseconds, unless the [`Mesh`](super::Mesh) says otherwise.
pub const HOP: u64 = 4;

pub(super) enum Packet {
    Peer(usize, usize, PeerMessage),
    Up(usize, ClientMessage),
    Down(usize, HostMessage),
    /// Between a host and the processes that hold this token.
    From(ClientId, usize, ClientMessage),
    To(ClientId, usize, HostMessage),
}
