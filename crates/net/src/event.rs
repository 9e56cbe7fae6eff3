//! What an endpoint reports to its owner, and how it names its peers.

use std::time::SystemTime;

use bytes::Bytes;
use statite_sky::{HostId, ProcessId, SiteName, StationId};

use crate::identity::Grant;
use crate::lanes::Lane;
use crate::rejection::Rejection;

/// An authenticated peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Peer {
    /// A host's process in this endpoint's own cell. An operator's is cell 0.
    Host(HostId),
    /// A process of another cell. It admits only operators, and the other processes of its own host.
    OtherCell(ProcessId),
    /// If several connections hold the same token, answers go to the one that spoke last.
    Client(Grant),
    /// Operators share a credential, so each connection gets a number that is never reused.
    Operator(u64),
    /// It carries copies of hosts' messages, which arrive as their senders'. Its latest connection replaces any other.
    Forwarder(SiteName),
    /// It dials hosts, and forwards as well. Datagrams go to all of its connections, and lanes to the latest.
    Station(StationId),
}

impl From<HostId> for Peer {
    fn from(host: HostId) -> Self {
        Self::Host(host)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    Message {
        from: Peer,
        lane: Lane,
        bytes: Bytes,
    },
    Datagram {
        from: Peer,
        bytes: Bytes,
        /// When the kernel received its last packet, if the kernel said.
        stamp: Option<SystemTime>,
    },
    /// The peer is connected, so datagrams can now be sent to it.
    Connected(Peer),
    /// A connection ended or could not be made, and messages in either direction may have been lost.
    /// Between two of these a lane has no gaps. The next message to a host dials it again.
    Disconnected(Peer),
    /// The host did not accept our credential, or we did not accept its own, or it speaks another version.
    Rejected {
        host: ProcessId,
        reason: Rejection,
    },
}
