//! The election timeout that a leader asks of a follower. The promise and the lease follow from it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::timing::{DEFAULT_TIMEOUT, ELECTION_TAKES, LEASE, LONGEST_TIMEOUT, PROMISE};

/// In milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Timeout(pub u16);

impl Default for Timeout {
    fn default() -> Self {
        Self::of(DEFAULT_TIMEOUT)
    }
}

impl Timeout {
    /// From a leader that gets no answers. The message puts off no election, and earns no lease.
    pub(crate) const NONE: Self = Self(0);

    pub(crate) fn of(span: Duration) -> Self {
        Self(span.min(LONGEST_TIMEOUT).as_millis() as u16)
    }

    pub(crate) fn span(self) -> Duration {
        Duration::from_millis(self.0.into()).min(LONGEST_TIMEOUT)
    }

    /// It ends about when a new leader would have its first commit, so it delays nobody.
    pub(crate) fn promise(self) -> Duration {
        let most = PROMISE + self.span().saturating_sub(DEFAULT_TIMEOUT);
        if self == Self::NONE { Duration::ZERO } else { (self.span() + ELECTION_TAKES).min(most) }
    }

    pub(crate) fn lease(self) -> Duration {
        self.promise() * LEASE.as_millis() as u32 / PROMISE.as_millis() as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_promise_outlasts_its_lease_if_clocks_differ_by_5_percent() {
        assert!((0..=u16::MAX).map(Timeout).all(|it| it.promise() * 100 >= it.lease() * 105));
    }
}
