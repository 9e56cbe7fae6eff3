//! Outputs that go to a client's station together with their note, and wait there. Any of these may be lost or repeated.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Shown;
use crate::{Rank, SessionId, Term};

/// From a source to a client's station. No client may see it until the station has released it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Unreleased {
    /// It tells the messages of one term apart.
    pub number: u64,
    /// The commit that it shows.
    pub rank: Rank,
    /// The numbers of the stations that must vouch for that commit. There is at least one.
    pub awaited: Vec<u32>,
    pub shown: Shown,
}

/// From a station to its site's others: it has synced this mark, and a source may count that as a note.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Vouch {
    pub session: SessionId,
    pub mark: Rank,
}

/// From a station to a source, in the client's name. It only spares the source a second copy, and proves nothing.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Released {
    pub term: Term,
    pub number: u64,
    pub held_for: Duration,
}
