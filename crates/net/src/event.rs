//! What an endpoint reports to its owner, and how it names its peers.

use std::time::SystemTime;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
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
    /// A server of the HTTP API. No operator has the same number.
    Api(u64),
    /// It carries copies of hosts' messages, which arrive as their senders'. Its latest connection replaces any other.
    Forwarder(SiteName),
    /// It dials hosts, and forwards as well. Datagrams go to all of its connections, and lanes to the latest.
    Station(StationId),
    /// A connection that a station's clients share. Their messages arrive as each client's own. The number is never reused.
    Shared(u64),
}

/// Names one of the tokens that share an endpoint. See [`Endpoint::add_token`](crate::Endpoint::add_token).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Slot(pub(crate) u32);

impl Slot {
    /// The endpoint's own credential.
    pub const OWN: Self = Self(0);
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
    /// For one of the tokens that share this endpoint.
    Token {
        slot: Slot,
        host: ProcessId,
        event: TokenEvent,
    },
}

/// Each means for one token what the [`Event`] of its name means for an endpoint.
#[derive(Clone, Debug, PartialEq)]
pub enum TokenEvent {
    Connected,
    Rejected(Rejection),
    Datagram { bytes: Bytes, stamp: Option<SystemTime> },
}
