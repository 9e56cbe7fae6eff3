//! Whether outputs or effects that are missing at the end of a record break a promise.

use statite_protocol::Ending;
use statite_protocol::wire::{Reason, Refusal};

use crate::violation::Check;
use crate::{Coverage, Promise};

/// A client's state at the end of the record. The later the variant, the less can be checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum EndState {
    Served,
    /// A session closes only once it has delivered everything, but it shows no final state.
    Closed,
    /// Out of reach, suspended or dropped: the session may still hold what it has not delivered.
    Refused,
}

impl EndState {
    pub fn after(refusal: Option<&Refusal>) -> Self {
        match refusal.map(|refusal| &refusal.reason) {
            None => Self::Served,
            Some(Reason::Ended(Ending::Closed | Ending::Discarded)) => Self::Closed,
            Some(_) => Self::Refused,
        }
    }

    /// Judges `missing` items that should be in the record. If the client is refused they count as unchecked, so the
    /// promise is reported as neither broken nor kept.
    pub fn judge_missing(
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
