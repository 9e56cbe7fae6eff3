//! What a session still owes when its record ends, and whether that breaks a promise.

use statite_protocol::Ending;
use statite_protocol::wire::{Reason, Refusal};

use crate::violation::Check;
use crate::{Coverage, Promise};

/// How a client was left. Later variants let the record show less.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Standing {
    Served,
    /// A session closes only once it has delivered everything, but it shows no final state.
    Closed,
    /// Out of reach, suspended or dropped: the session may still hold what it has not delivered.
    Refused,
}

impl Standing {
    pub fn after(refusal: Option<&Refusal>) -> Self {
        match refusal.map(|refusal| &refusal.reason) {
            None => Self::Served,
            Some(Reason::Ended(Ending::Closed)) => Self::Closed,
            Some(_) => Self::Refused,
        }
    }

    /// Judges `missing` things that should be in the record. A refusal does not excuse them: it leaves
    /// them unchecked, so that the promise is not reported as kept.
    pub fn owes(
        self,
        promise: Promise,
        missing: u64,
        coverage: &mut Coverage,
        what: impl FnOnce() -> String,
    ) -> Check {
        if missing > 0 && self != Self::Refused {
            return Err(what());
        }
        coverage.left_unchecked(promise, missing);
        Ok(())
    }
}
