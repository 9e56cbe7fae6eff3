//! The messages between an operator and a host.
//!
//! A [`Call`] is one message on [`LANE`], encoded by [`statite_protocol::wire`], and gets one [`Reply`].
//! A connection has at most one call outstanding. Every call may be repeated safely.
//!
//! Creating a session takes three steps with each of three hosts: `PutBundle` unless it `HasBundle`; `Reserve`, which
//! yields a member identity; and `Found`, with a session spec that names all three identities. The session's id is the
//! hash of that spec, so a creation that is retried elsewhere makes another session, never a second crew. If one host
//! declines, `CancelReservation` frees the room that the others have reserved.
//!
//! Restoring a session differs after `Reserve`. The spec names the session's ancestors. `PutBase` sends its first base
//! in parts, with a `Renew` of the reservation every 5 s, and `FoundFromBase` makes that base durable before it founds.
//! The base lies at entry 1 of term 1, and the log starts after it. The session then runs nothing until it is made the
//! owner of its state. `Inspect` reads a session's record of that, `LogOwner` writes it to an open session's log, and
//! `StoreOwner` to a closed one's tombstone. Both are answered with `Pending`, and repeated, until the record is
//! durable. `Callers` reads the rejections of every session with that state, and `LogRejections` gives them to the next
//! owner in the same way. A stopped session with unanswered effects is closed by `AnnounceClose`, another reading of
//! `Callers`, and `CloseAsAnnounced`, so that it and a new owner never both call the service.
//!
//! A host passes a `StationRequest` on to a station. `Announce` records a session's name before `Found`, `Record` adds
//! to its facts, and `Read` finds records.

use std::collections::BTreeSet;
use std::time::SystemTime;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use statite_cluster::{LayoutOrigin, Signed, Stamp};
use statite_net::{Lane, StationId, Versions};
use statite_protocol::wire::{Request, Response};
use statite_protocol::{Entry, Index, Position, SessionId, SessionSpec};

use super::{Cursor, Departure, Page, Removal, StationCall, StationReply, Topic};

pub const LANE: Lane = Lane(0);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Call {
    Node(Request),
    /// Does the host hold the bundle with this BLAKE3 hash, and all of its assets?
    HasBundle([u8; 32]),
    /// Answered with `Done` once the host has checked the bundle and has it on disk, or with `LacksParts`.
    PutBundle(Bytes),
    /// The records that follow a cursor, of one session or of all. Answered with `Feed`.
    Feed {
        topic: Topic,
        session: Option<SessionId>,
        after: Option<Cursor>,
    },
    /// A bundle, or a part of a large asset. Answered with `Bytes`.
    GetBundle([u8; 32]),
    /// Part of a base's file. Answered with `Bytes`, which are empty at its end.
    ReadBase {
        session: SessionId,
        base: Position,
        offset: u64,
    },
    /// Answered with `Entries`: at least one, or a refusal.
    ReadLog {
        session: SessionId,
        from: Index,
    },
    /// The next part of a restored session's first base. Answered with `Done`.
    PutBase {
        session: SessionId,
        offset: u64,
        part: Bytes,
    },
    /// Makes that base durable, and then does as [`Request::Found`].
    FoundFromBase(SessionSpec),
    HostInfo,
    /// Answered with `Configuration`.
    GetConfiguration,
    /// Answered with `Done` once the host has merged it with its own, and has the result on disk.
    PutConfiguration(Vec<Signed>),
    /// Asks for the certificate of every peer that is connected to the live port.
    Certificates,
    /// As `PutConfiguration`, but answered with `RivalLayout` if the host's layout is later than `from` and is not `to`,
    /// or if it has reserved that number or a later one for another.
    ChangeLayout {
        from: LayoutOrigin,
        to: LayoutOrigin,
        offer: Vec<Signed>,
    },
    /// Asks the host to decline every other `ChangeLayout` up to the number of `to`, which `offer` must have. It takes
    /// nothing of the offer. Answered with `Reservation`.
    ReserveLayout {
        from: LayoutOrigin,
        to: LayoutOrigin,
        offer: Vec<Signed>,
    },
    /// From now on the host takes versions that the first of its two keys has signed, and does not confirm them.
    AnnounceRetirement,
    /// Asks which stations have dialled the host.
    ConnectedStations,
    /// The host passes it on to one of those, and then the reply, if any comes.
    Station(StationId, StationCall),
    /// As `PutConfiguration`, and the host also records that `layout` has been confirmed.
    RecordConfirmation {
        layout: LayoutOrigin,
        offer: Vec<Signed>,
    },
    /// The host founds no session that needs any of `removal`, until it has the layout of `offer` or a later one. It takes
    /// nothing of the offer. This replaces an earlier announcement for that layout.
    AnnounceRemoval {
        offer: Vec<Signed>,
        removal: Removal,
    },
    /// The host stores or removes a command's mark on a station that it is revoking. Answered with `LeavingStations`.
    Departure(StationId, Departure),
    /// Answered with `Done` once it is on disk.
    PutAssetPart(Bytes),
    /// Has the host compile a bundle that it holds. Answered at once, with `IsPrepared`.
    PrepareBundle([u8; 32]),
    /// As `Node`, but refused unless the host is the session's source, which runs this version and has no upgrade under way.
    IfRunning {
        session: SessionId,
        version: [u8; 32],
        request: Request,
    },
    /// As `PutConfiguration`, and the host is then no longer [in doubt](HostInfo::is_in_doubt). Since version 7.
    EndDoubt(Vec<Signed>),
    /// Since version 7.
    Names(super::NamesCall),
    /// The host lists this session among its `unrecorded_saves` for good, whether or not it holds it. Answered with `Done`
    /// once that is on disk. Since version 7.
    WitnessSave(SessionId),
    /// Has the host read these parts of a bundle's assets. Answered with `HasBundle`, which is false if one is missing or
    /// damaged. Since version 7.
    CheckParts(Vec<[u8; 32]>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    Node(Response),
    HasBundle(bool),
    Done,
    Refused(String),
    Feed(Page),
    Bytes(Bytes),
    Entries(Vec<Entry>),
    HostInfo(HostInfo),
    /// `unsigned` is the text of the host's own file, if the host is using an unsigned one.
    Configuration {
        signed: Vec<Signed>,
        unsigned: Option<String>,
    },
    Certificates(Vec<Vec<u8>>),
    RivalLayout,
    Reservation(Reservation),
    /// The answer to every call while the host cannot tell whether the operator's key has been retired.
    OutOfTouch,
    /// The host has put the configuration in force, and its disk has failed to store it for this reason.
    NotStored(String),
    ConnectedStations(Vec<StationId>),
    Station(StationReply),
    /// Those that have a mark on the host's disk, or are revoked.
    LeavingStations(BTreeSet<StationId>),
    /// The host takes the bundle once it has the parts of large assets that have these hashes.
    LacksParts(Vec<[u8; 32]>),
    IsPrepared(bool),
    Names(Vec<(SessionId, statite_protocol::Facts)>),
    /// How many the host now keeps.
    NameCount(usize),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reservation {
    /// It is on the host's disk.
    Made,
    /// The host's layout is later than `from`, and is not `to`.
    RivalLayout,
    /// Another change has reserved this number, which is no lower.
    Taken(u64),
    Failed(String),
}

/// A host's build, configuration version, certificate and time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HostInfo {
    pub stamp: Stamp,
    /// It started with an empty disk, and does not count towards a majority yet.
    pub is_catching_up: bool,
    /// It may lack a change that it had confirmed: it may be on an old disk, or have caught up from one.
    pub is_in_doubt: bool,
    /// From the last `RecordConfirmation`.
    pub confirmed_layout: Option<LayoutOrigin>,
    pub build: Build,
    pub certificate: Vec<u8>,
    /// The time against which the host checks credentials' expiry.
    pub time: SystemTime,
}

/// The release that a process runs, and the versions of the protocol that it speaks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Build {
    pub release: String,
    pub protocol: Versions,
}

impl Build {
    pub fn own() -> Self {
        Self { release: env!("CARGO_PKG_VERSION").into(), protocol: statite_cluster::spoken_versions() }
    }
}

impl std::fmt::Display for Build {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} (protocol {})", self.release, self.protocol)
    }
}
