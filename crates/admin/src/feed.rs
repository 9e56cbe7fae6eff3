//! A host's recent events, as operators read them. They are for diagnosis only, and no check relies on them.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use statite_protocol::{HostId, Notice, SessionId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Topic {
    /// What the host did and why.
    Notices,
    /// What apps logged while the host was their source.
    AppLogs,
}

/// How far a reader has got in one topic on one host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// Changes when the host restarts.
    pub run: u64,
    pub read: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Page {
    pub records: Vec<Record>,
    /// Records of any session that the host dropped before they were read.
    pub missed: u64,
    pub next: Cursor,
    pub more: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// By the host's own clock.
    pub at: SystemTime,
    pub session: SessionId,
    pub what: FeedEvent,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FeedEvent {
    Notice(Notice),
    /// Placement advised a new successor, out of those in range at the planned fence.
    Weighed {
        chosen: HostId,
        candidates: Vec<Candidate>,
    },
    /// A base has arrived whole and is on disk.
    Fetched {
        donor: HostId,
    },
    Logged {
        level: String,
        line: String,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Candidate {
    pub host: HostId,
    /// The light time from the source, which is the least that the fence can cost.
    pub hop: Option<Duration>,
    /// How long it stays in range after the fence.
    pub stay: Duration,
    /// It is in the crew already, so it needs no base.
    pub member: bool,
    /// The source has found it down, slow, draining or full.
    pub avoided: bool,
    /// An operator asked for it.
    pub pinned: bool,
}

impl FeedEvent {
    pub fn topic(&self) -> Topic {
        match self {
            Self::Logged { .. } => Topic::AppLogs,
            _ => Topic::Notices,
        }
    }
}
