//! Between a host and a station. Any of these may be lost, repeated, delayed or reordered.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Rank, SessionId, StationRecord, Term};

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
    /// The session has been committed this far.
    Note {
        rank: Rank,
        /// The numbers of the site's stations, as the source knows them.
        stations: BTreeSet<u32>,
        /// See [`StationRecord::is_relied_on`].
        is_relied_on: bool,
    },
    /// A crew has been recovered with a log of this rank, and asks to serve.
    Grant { generation: Term, rank: Rank, accepts_loss: bool },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FromStation {
    pub session: SessionId,
    /// All of it is synced, but for the last moments of the mark.
    pub record: StationRecord,
}
