//! Between a station and a host or an operator. Any of these may be lost, repeated, delayed or reordered.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use statite_sky::{CellId, HostId, ProcessId};

use crate::{Facts, LastCrew, Rank, Seq, SessionId, StationRecord, Term};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ToStation {
    pub session: SessionId,
    pub request: HostRequest,
}

/// Each is answered with the session's record, from which the host sees whether the station has agreed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum HostRequest {
    /// Changes nothing.
    Read,
    /// The same, and the answer repeats this number. So it cannot be mistaken for the answer to an earlier request.
    Check(u64),
    /// The session has been committed this far.
    Note {
        rank: Rank,
        /// The last effect that those entries have made, plus the number that they count as lost.
        last_effect: Seq,
        /// The numbers of the site's stations, as the source knows them. The station's own list may be older.
        known: BTreeSet<u32>,
        /// Those that the record is to list.
        stations: BTreeSet<u32>,
        /// See [`StationRecord::is_relied_on`].
        is_relied_on: bool,
    },
    /// A crew has been recovered with a log of this rank, and asks to serve.
    Grant { generation: Term, rank: Rank, accepts_loss: bool },
    /// A source of this generation has facts that the record lacks.
    Facts { generation: Term, facts: Box<Facts> },
    /// The answer to a [`Poll`]. It is about no one session, and is not answered.
    Holdings(Box<Holdings>),
    /// Makes the record [whole](StationRecord::is_whole).
    Refill(Box<Refill>),
    /// From the site's station with this number. It is about no one session.
    FromStation(u32, Box<PeerStationMessage>),
    /// Answered at once with a [`FromStation::Pong`], so that a slow disk is not taken for a dead station.
    Ping,
    /// The session has been committed this far, and only the station's vouch is waited for. It is not answered.
    Mark(Rank),
}

/// A note from a source that has seen that the record needs it, and has since had a majority's echo. So it covers all that was
/// shown before.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Refill {
    /// That of the station when the source saw this. After a later one, more may have been shown and lost.
    pub start: StartId,
    pub rank: Rank,
    pub last_effect: Seq,
    pub known: BTreeSet<u32>,
    pub stations: BTreeSet<u32>,
    /// Recoveries no longer need what these had noted.
    pub revoked: BTreeSet<u32>,
    pub is_relied_on: bool,
    /// What the other stations have recorded, and the log's last rejection.
    pub facts: Facts,
}

/// Between two stations of a site.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PeerStationMessage {
    /// For the records from this session on.
    Ask(SessionId, StartId),
    Page {
        /// The asker's. A page that was asked for before its last start may lack what it has lost since.
        start: StartId,
        /// The stations whose records the sender's include.
        includes: BTreeSet<u32>,
        /// If not, the sender may have more on a disk that is not mounted.
        is_initialized: bool,
        /// See [`StationAnswer::may_lack_sessions`].
        may_lack_sessions: bool,
        from: SessionId,
        records: Vec<(SessionId, StationRecord)>,
        /// Those of them that are not [in doubt](StationReport::is_in_doubt).
        checked: Vec<SessionId>,
        next: Option<SessionId>,
        #[serde(default, with = "crate::wire::since7")]
        coverage: Option<PageCoverage>,
    },
}

/// The sender's [`Coverage`], which a station takes over with the last page.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PageCoverage {
    /// The sender's. After another start, its pages may lack what the first one spoke for.
    pub start: StartId,
    /// These two are set only on the first page.
    pub is_whole: bool,
    /// Runs of hosts, each from its first to its last.
    pub processes: Vec<(CellId, HostId, HostId)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FromStation {
    Record {
        session: SessionId,
        report: Box<StationReport>,
    },
    Poll(Box<Poll>),
    /// The host is to pass it on to the site's station with this number.
    ForStation(u32, Box<PeerStationMessage>),
    Pong(SessionId),
}

/// A station's answer to a host. All of the record is synced.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StationReport {
    pub record: StationRecord,
    pub start: StartId,
    /// See [`Initialization::None`](crate::Initialization::None).
    pub refuses_refills: bool,
    /// See [`HostRequest::Check`].
    pub check: Option<u64>,
    /// See [`Initialization::FirstDisk`](crate::Initialization::FirstDisk).
    pub is_on_first_disk: bool,
    /// Nothing since the station started has shown that the record has every forced close and owner. Its disk may be old,
    /// and the only other record lost. Its notes count for nothing until it is refilled.
    pub is_in_doubt: bool,
    /// The cluster's, as far as the station has heard.
    pub version: crate::ProtocolVersion,
    /// It has run since the session was announced, or since it accepted a refill. So its record cannot be an old one.
    #[serde(default, with = "super::since7")]
    pub is_witness: bool,
}

/// What a station asks and tells each host in its reach, once a second.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Poll {
    pub to: ProcessId,
    /// Asks for the host's logs and tombstones from this session on, until it has listed them all.
    pub list_from: Option<SessionId>,
    /// Asks for what it has of these sessions. It was in their last crews, from which nothing has come lately.
    pub unheard: Vec<SessionId>,
    /// No host of these sessions' last crews has anything of them. Their clients are to be told so.
    pub missing: Vec<SessionId>,
    /// Likewise for sessions that were closed by force, and left no tombstone.
    pub discarded: Vec<SessionId>,
    /// Any one of the site's sessions. The host names it to later stations, which thus learn that the site has a past.
    pub sample: Option<SessionId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Holdings {
    pub from: ProcessId,
    pub sessions: Vec<(SessionId, Remains)>,
    /// The poll's `list_from`.
    pub listed_from: Option<SessionId>,
    /// Where the list goes on, if it does.
    pub next: Option<SessionId>,
    pub sample: Option<SessionId>,
}

/// What a host has of a session.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Remains {
    /// With the rank of the last commit that the host has written down, if it has no running member.
    Log(Facts, Option<Rank>),
    /// The tombstone of a close by this crew.
    Closed {
        facts: Facts,
        crew: LastCrew,
        is_committed: bool,
    },
    Nothing,
    /// Only the memory that a station has listed it as [discarded](Poll::discarded). Since version 7.
    Discarded,
}

/// From an operator. Every request may be repeated safely.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StationRequest {
    /// Records a session that is about to be founded. Answered with every record that has its name.
    Announce(SessionId, Box<Facts>),
    /// Adds to these sessions' facts. Answered with their records.
    Record(Vec<(SessionId, Facts)>),
    Read(Wanted),
    /// Unless the session has a mark, refuses the notes of its founders from now on. Answered with its record.
    RefuseFirstNote(SessionId),
    /// An operator gives up what only lost records had. So no record is [in doubt](StationReport::is_in_doubt) until the
    /// station restarts.
    DiscardLostRecords,
    /// As `Announce`, and records the request that is creating the session.
    AnnounceFor(SessionId, Box<Facts>, crate::RequestDigest),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Wanted {
    /// The sessions that hold a name.
    Open,
    Sessions(Vec<SessionId>),
    /// The sessions that have or have had this name.
    Named(String),
    /// This session, and all that have been restored from its state.
    Copies(SessionId),
}

/// Everything in it is synced.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StationAnswer {
    pub records: Vec<(SessionId, StationRecord)>,
    pub coverage: Coverage,
    /// Its disk has lately been emptied or damaged, and no other station has made up for that. So it may not know of a
    /// session whose crew is out of reach.
    pub may_lack_sessions: bool,
    pub start: StartId,
    /// The request was beyond the rights of the HTTP API. None of it has been recorded, and `records` is empty.
    pub is_refusal: bool,
}

/// Drawn at random each time that a station starts. Its disk can have been changed only if this has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StartId(pub u64);

/// How far the lack of a record shows that there is no such session. A station cannot tell whether its disk is old.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Coverage {
    /// It, or a station that it has copied, has run since an operator said that its site had had no session.
    Whole,
    /// It knows the sessions of these processes, which have listed theirs since it started, to it or to a station that it
    /// has copied.
    Of(BTreeSet<ProcessId>),
}
