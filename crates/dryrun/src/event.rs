//! Everything that can be put on the agenda.

use std::cell::Cell;
use std::rc::Rc;

use bytes::Bytes;
use statite_protocol::wire::{HostMessage, ToStation, Unreleased, Vouch};
use statite_protocol::{BaseMetadata, CopyId, Input, SessionId};
use statite_simhost::{Step, Transfer};
use statite_sky::{HostId, ProcessId, StationId};
use statite_transfer::donating::{Message, Stripe, TransferId};

use crate::setup::Change;

pub(crate) enum Event {
    /// With a `life`, it is dropped if the process has been restarted since.
    Host {
        to: ProcessId,
        life: Option<u64>,
        event: HostEvent,
    },
    Reply {
        session: usize,
        from: HostId,
        message: HostMessage,
    },
    ToStation {
        to: StationId,
        from: ProcessId,
        message: Box<ToStation>,
    },
    /// For the station that holds the client's connection.
    Hold {
        session: usize,
        from: HostId,
        message: Box<Unreleased>,
    },
    Vouches {
        from: StationId,
        vouches: Vec<Vouch>,
    },
    SyncStation(StationId),
    Open(usize),
    Close(usize),
    Offer(usize),
    WakeClient(usize),
    Retry(StreamId),
    Change(Change),
    Look,
}

pub(crate) enum HostEvent {
    Wake,
    Input(Input),

    Step(SessionId, Box<Step<Snapshot>>),
    /// The copy has had its turn on a core.
    Slice {
        session: SessionId,
        copy: CopyId,
    },
    /// The rest are the transfer manager's.
    Transfer(HostId, Message),
    Piece {
        id: TransferId,
        bytes: u64,
    },
    Stripe(Stripe, Bytes),
    /// It takes room on the links, and is of no use until the rest has arrived.
    PartOfPiece,
    Pulse(TransferId),
    Cut(TransferId, Rc<Cell<bool>>),
    Tend,
}

/// The contents of a base.
#[derive(Clone, Default)]
pub(crate) struct Snapshot {
    pub base_metadata: BaseMetadata,
    pub turns: u64,
}

/// The contents of a transfer, which are not really sent. It exists while the receiver waits.
pub(crate) struct Payload {
    pub transfer: Transfer,
    /// For a delta sync, the turns that the receiver has run.
    pub receiver_turns: Option<u64>,
    /// For a base that is resumed, the share that had not arrived.
    pub missing: Option<f64>,
    /// What the donor cut, and how many bytes that takes.
    pub cut: Option<(Snapshot, u64)>,
}

/// Messages on one stream arrive in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct StreamId {
    pub from: ProcessId,
    pub to: HostId,
    pub lane: Lane,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Lane {
    Live(u8),
    /// The transfer manager's small messages.
    Requests,
    /// These alone are marked.
    Pieces(statite_sky::RouteNumber),
}

impl Lane {
    pub fn is_live(self) -> bool {
        matches!(self, Self::Live(_))
    }
}
