//! Everything that can be scheduled to happen in a run.

use std::time::Duration;

use statite_protocol::wire::{HostMessage, ToStation, Vouch};
use statite_protocol::{Call, HostId, Index, Input, LeftOut, SessionId, Term, Ticket};
use statite_simhost::{Step, Transfer};

use crate::faults::{Fault, Stutter};
use crate::host::{Base, Connecting};
use crate::incidents::Incident;

pub(crate) enum Event {
    /// With a `boot`, the event is for that process only.
    Host {
        host: HostId,
        boot: Option<u32>,
        event: HostEvent,
    },
    Terminal {
        terminal: usize,
        event: TerminalEvent,
    },
    Station {
        station: usize,
        event: StationEvent,
    },
    Sink(SinkRequest),
    Fault(FaultEvent),
    Incident(IncidentEvent),
    Begin,
    SkyMoves,
    OperatorMoves,
    Inspect,
}

#[derive(Debug)]
pub enum HostEvent {
    Wake,
    Thaw,
    /// The live thread has taken all that was waiting, and polls.
    EndOfRound,
    DiskFailing,
    Reconfigure,
    Input(Input),
    Flush(Ticket),
    Sync(Ticket),
    Read {
        session: SessionId,
        from: Index,
        max_bytes: usize,
    },
    Connected(Box<Connecting>),
    SetAside(Box<LeftOut>),
    PendingOperation(SessionId, PendingOperation),
}

#[derive(Debug)]
pub enum PendingOperation {
    EndLongTurn,
    Step(Step<Base>),
    /// The request reaches its donor.
    Give(Transfer),
    Arrive(u64),
}

#[derive(Debug)]
pub enum TerminalEvent {
    Wake,
    Offer,
    Message { from: HostId, message: Box<HostMessage> },
}

#[derive(Debug)]
pub enum StationEvent {
    Sync,
    /// It is told which hosts it can reach.
    Look,
    Message {
        from: HostId,
        to: u32,
        message: Box<ToStation>,
    },
    Vouches {
        from: u32,
        vouches: Vec<Vouch>,
    },
    /// For a client whose connection it holds.
    Pass {
        terminal: usize,
        from: HostId,
        message: Box<HostMessage>,
    },
}

/// A call on its way to the sink.
#[derive(Clone, Debug)]
pub struct SinkRequest {
    pub host: HostId,
    pub boot: u32,
    pub session: SessionId,
    pub term: Term,
    pub call: Call,
    /// When the host gives up. A request that is held up may still arrive after that.
    pub expires: Duration,
    /// False for a duplicate, and for a request that arrives after the host has given up.
    pub awaited: bool,
}

#[derive(Debug)]
pub enum FaultEvent {
    Arm(Fault),
    Expire {
        trigger: u64,
    },
    Strike {
        fault: Fault,
        reporter: Option<HostId>,
    },
    Restart(HostId),
    RestartStation(usize),
    /// The newest list of stations reaches this host.
    Configure(HostId),
    Stutter {
        host: HostId,
        stutter: Stutter,
        until: std::time::Duration,
    },
    Undrain(HostId),
}

#[derive(Debug)]
pub enum IncidentEvent {
    Begin(Incident),
    Leave { terminal: usize },
    RestartOldCrew { session: usize, tries: u32 },
}
