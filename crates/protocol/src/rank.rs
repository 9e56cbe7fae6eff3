//! How far a session's history has got.

use std::fmt;

use serde::{Deserialize, Serialize};
use statite_sky::SkyTime;

use crate::{Position, Term};

/// Orders a session's logs by what they hold. Positions alone do not: a crew that is recovered from old disks has the
/// highest term. A log holds everything that was shown to anyone at a lower rank, unless an operator accepted its loss.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Rank {
    /// The term of the log's last confirmed recovery; zero if there was none.
    pub generation: Term,
    /// Where the log ends, before any recovery that is not confirmed.
    pub end: Position,
}

impl Term {
    /// Stations grant no earlier generation, so theirs outrank every recovery that was confirmed without them.
    pub const FIRST_GENERATION: Self = Self(1 << 48);

    /// Where a recovery at this time draws its generation from. If every host and station has forgotten an earlier
    /// recovery, only the time can put this one above it. A draw is worth 18 minutes, and half of the terms that JSON
    /// can hold are left to a clock that is wildly wrong.
    pub(crate) fn least_generation_at(time: SkyTime) -> Self {
        Self::FIRST_GENERATION + (4 * time.as_micros()).min(1 << 52) as u64
    }
}

impl fmt::Display for Rank {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} of generation {}", self.end, self.generation)
    }
}
