//! Everything that goes into a [`Node`](crate::Node), and everything that comes out.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use statite_sky::{Advice, HostId, Situation};

use crate::wire::{ClientMessage, Duty, HostMessage, PeerMessage};
use crate::{
    Batch, Charter, ClientId, Crew, Digest, Divergence, Effect, Ending, Entry, Index, Ledger, Outcome,
    Position, Ran, Seq, SessionId, Term, Ticket, Time, Write,
};

/// Something that happened. The sender of a message has been authenticated.
#[derive(Debug)]
pub enum Input {
    Peer {
        from: HostId,
        message: PeerMessage,
    },
    Client {
        session: SessionId,
        client: ClientId,
        message: ClientMessage,
    },
    /// Every write up to this ticket is on disk.
    Synced(Ticket),
    /// The answer to [`Action::ReadLog`]. It is empty if the entries could not be read.
    LogRead {
        session: SessionId,
        from: Index,
        entries: Vec<Entry>,
    },
    /// Some of the session's entries on disk cannot be read, and this is the last of them.
    LogDamaged {
        session: SessionId,
        through: Position,
    },
    Copy {
        session: SessionId,
        copy: CopyId,
        report: CopyReport,
    },
    /// The answer to [`Action::FetchBase`] or [`Order::SaveBase`]: a base is verified and on disk,
    /// or, with `None`, the attempt failed.
    BaseStored {
        session: SessionId,
        base: Option<Position>,
    },
    /// The answer to [`Action::Call`].
    Service {
        session: SessionId,
        term: Term,
        answer: ServiceAnswer,
    },
    /// The answer to [`Action::Plan`].
    Advice {
        session: SessionId,
        advice: Advice,
    },
}

/// Something to do, at once and without blocking. Messages may be lost; nothing else may.
#[derive(Debug)]
pub enum Action {
    Send {
        to: HostId,
        message: PeerMessage,
    },
    /// Must not leave after `not_after`, when the lease that covers it ends, nor ever be retransmitted.
    Reply {
        session: SessionId,
        client: ClientId,
        message: HostMessage,
        not_after: Time,
    },
    /// The sync may wait `patience` for other writes to share it. An empty batch hurries earlier ones.
    Write {
        patience: Duration,
        ticket: Ticket,
        writes: Vec<(SessionId, Write)>,
    },
    /// Read synced entries from `from` on: at least one, and about `max_bytes` at most.
    ReadLog {
        session: SessionId,
        from: Index,
        max_bytes: usize,
    },
    /// Make a live copy, in place of any that the session has here. It reports `Ready` or `Failed`.
    /// A missing bundle is fetched from one of `peers`.
    Build {
        session: SessionId,
        copy: CopyId,
        charter: Arc<Charter>,
        from: Origin,
        peers: Vec<HostId>,
    },
    /// Orders to one copy are carried out in sequence.
    Order {
        session: SessionId,
        copy: CopyId,
        order: Order,
    },
    DropCopy {
        session: SessionId,
    },
    /// Have `donor` cut a base from its live copy, and store it here `within` the given time.
    /// This replaces a fetch in progress, unless that is from the same donor: then it only hurries it.
    FetchBase {
        session: SessionId,
        donor: HostId,
        within: Duration,
        /// This host is to be the source, so a late base stops the session.
        vital: bool,
    },
    /// Delete one base.
    DropBase {
        session: SessionId,
        base: Position,
    },
    /// The session has left: cancel its transfers and calls, and delete its bases.
    Forget {
        session: SessionId,
    },
    /// Call the outside service. The request must not leave after `not_after`, when the lease ends.
    Call {
        session: SessionId,
        term: Term,
        call: Call,
        not_after: Time,
    },
    Plan {
        session: SessionId,
        situation: Situation,
    },
    Notice {
        session: SessionId,
        notice: Notice,
    },
}

/// Tells a session's copies apart, so that a late report from a discarded one is ignored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CopyId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Origin {
    /// A fresh instance.
    Genesis,
    /// A base on this host's disk.
    Base(Position),
    /// The base that the [`Action::FetchBase`] just before is bringing, filled in as it arrives.
    Fetch,
}

#[derive(Debug)]
pub enum Order {
    /// [`Machine::run`](crate::Machine::run); reports `Ran`.
    Run(Batch),
    /// [`Machine::replay`](crate::Machine::replay) each; reports `Replayed` or `Diverged`.
    /// If `eager`, the copy has no time to lose: a fence is near, or it can only just keep up.
    Replay { entries: Vec<Entry>, eager: bool },
    /// Jump to `donor`'s state by fetching the pages that differ. Reports `Ready`, with the old
    /// position if nothing was changed, or `Failed` if the copy was left half patched.
    Leap { donor: HostId },
    /// Cut a base and store it on this host, while later orders go on.
    SaveBase,
}

#[derive(Debug)]
pub enum CopyReport {
    Ready { position: Position, ledger: Box<Ledger> },
    Ran { ran: Ran, usage: Usage },
    Replayed { outcomes: Vec<Outcome>, usage: Usage },
    Diverged(Divergence),
    Failed(String),
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// How long the order kept the copy busy.
    pub busy: Duration,
    pub state_bytes: u64,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Call {
    Effect {
        number: Seq,
        effect: Effect,
    },
    /// Have the service refuse earlier terms from now on, and ask how far it has got with this session.
    Position,
}

#[derive(Clone, Debug, PartialEq)]
pub enum ServiceAnswer {
    Effect {
        number: Seq,
        status: u16,
        body: Bytes,
    },
    /// `None` if the app has no service, or the service keeps no position.
    Position(Option<ServicePosition>),
    /// No answer came in time, or the service has seen a later term. Neither is ever logged.
    Failed,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ServicePosition {
    pub effects: Seq,
    /// Chained over the effects' bodies.
    pub digest: Digest,
    pub term: Term,
}

/// What a host says of itself, for logs, metrics and aiming faults. It proves nothing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Notice {
    /// This host became the source, by a fence from the given host or by election.
    TookOver {
        term: Term,
        fenced_from: Option<HostId>,
    },
    /// This host has stopped for a fence. The notice comes before the fence is sent.
    Fencing {
        to: HostId,
        at: Position,
        why: MoveCause,
    },
    /// This host stopped being the source, `stopped` after its last turn if by a fence.
    SteppedDown {
        stopped: Option<Duration>,
    },
    /// The source has chosen its next successor, for a fence `after` this long.
    Chose {
        successor: HostId,
        after: Duration,
        avoiding: Vec<HostId>,
    },
    PassedOver {
        host: HostId,
        why: Shunned,
    },
    /// The source proposed this crew.
    CrewProposed(Crew),
    /// This host's crew is now this one.
    CrewChanged(Crew),
    Duty(Duty),
    /// This host began fetching a base.
    Seeding {
        donor: HostId,
        within: Duration,
    },
    Leaping {
        donor: HostId,
        behind: Duration,
    },
    /// This host's copy came within 50 ms of the source, `catch_up` after it had its base.
    Hot {
        catch_up: Duration,
    },
    Diverged {
        position: Position,
        why: String,
    },
    CopyFailed(String),
    /// This host gave up its identity, because the crew has lost its majority.
    Sealed,
    Refounded {
        term: Term,
        log: Position,
    },
    /// The app failed on this event here. If `blamed` is false, another host is to try it.
    TurnFailed {
        event: String,
        why: String,
        blamed: bool,
    },
    /// The session is suspended until an operator acts.
    Suspended(String),
    Ended(Ending),
    Retired,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MoveCause {
    Planned,
    /// The source is out of range, or has no hot copy. Usual after an election.
    Unfit,
    Operator,
    Draining,
    TooSlow,
    /// A client told another member that it gets nothing from the source.
    Unheard,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shunned {
    Declined,
    Silent,
    /// Its log has stopped growing.
    Stalled,
    TooSlow,
}
