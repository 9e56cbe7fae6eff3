//! Between an operator and one host. None of this is on a session's data path.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use statite_sky::{HostId, SiteName};

use super::Duty;
use crate::{Charter, Crew, Ending, Index, MemberId, Needs, Position, SessionId, Term};

/// Every request may be repeated safely.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    /// The first half of creating a session: get an identity from each of three hosts.
    Reserve(Needs),
    /// The second half: give each of them the charter that names those identities.
    Found(Charter),
    Status,
    /// To the source: move to this host, or with `None` to any other.
    Move {
        session: SessionId,
        to: Option<HostId>,
    },
    /// To the source.
    Close {
        session: SessionId,
    },
    /// Hand every session on and decline new ones, or stop doing so.
    Drain(bool),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Response {
    Reserved(MemberId),
    Status(HostStatus),
    Done,
    Refused(String),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HostStatus {
    pub host: HostId,
    pub draining: bool,
    pub sessions: Vec<SessionStatus>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SessionStatus {
    pub session: SessionId,
    pub name: String,
    pub site: SiteName,
    pub bundle: [u8; 32],
    pub role: Role,
    pub term: Term,
    pub crew: Crew,
    pub log_start: Index,
    pub log_end: Position,
    pub committed: Index,
    pub base: Option<Position>,
    /// How far the live copy is behind the log; `None` without one.
    pub lag: Option<Duration>,
    pub needs: Needs,
    pub clients: usize,
    pub ending: Option<Ending>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Role {
    Source {
        successor: Option<HostId>,
        standby: Option<HostId>,
        fence_after: Option<Duration>,
    },
    Follower(Duty),
    /// Holds data from before a restart, and no vote.
    Remnant,
}
