//! How a client that has expired or fallen behind can join afresh.
//!
//! Its inputs carry on from the last that was run. Its outputs skip one number, which stands for all that the app sent
//! after the removal. So no number gets a second value, and no record from before can pass for a current one.

use serde::{Deserialize, Serialize};

use super::Removal;
use crate::Seq;

/// Where a removed client's outputs had got to. All is zero if an earlier release removed it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EndedStream {
    pub confirmed: Seq,
    pub last: Seq,
    /// That of the last process to hold the token.
    pub generation: u32,
}

impl EndedStream {
    /// The new stream's outputs follow this number.
    pub fn skipped(self) -> Seq {
        self.last.next()
    }
}

/// What a client lost by being removed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Missed {
    pub why: Removal,
    /// The last output that it had confirmed. Every later one was dropped, until it joined again.
    pub after: Seq,
}
