//! Promise 13: a successor catches up (becomes hot) in time.

use serde::{Deserialize, Serialize};
use statite_protocol::HostId;

use crate::Limits;
use crate::violation::{Check, require};

/// The building of one projection. Times are seconds of the sky's schedule.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Seeding {
    pub session: u32,
    pub host: HostId,
    /// When it had the whole base.
    pub based_s: f64,
    /// When it first caught up. `None` if it was needed and never caught up.
    pub hot_s: Option<f64>,
    /// For a successor that was seeded early and slowly, when its source's window ended.
    /// `None` if it was seeded at full speed.
    pub source_sets_s: Option<f64>,
    /// No planned fence to this host is known. It may have been meant as a follower, so meeting either limit is enough.
    #[serde(default)]
    pub is_unused: bool,
}

impl Seeding {
    pub fn catch_up_s(&self) -> Option<f64> {
        Some(self.hot_s? - self.based_s)
    }

    pub fn judge(&self, limits: &Limits) -> Check {
        let (host, limit) = (self.host.0, limits.catch_up_s);
        let Some(hot) = self.hot_s else {
            return Err(format!("host {host} had its base and never became hot"));
        };
        let took = hot - self.based_s;
        match self.source_sets_s.filter(|_| !self.is_unused || took > limit) {
            None => {
                require!(
                    took <= limit,
                    "host {host} was hot {took:.2} s after it had its base; the limit is {limit} s"
                );
            }
            Some(sets) => {
                let spare = sets - hot;
                require!(
                    spare >= limit,
                    "host {host} was hot only {spare:.2} s before its source went out of range; at least {limit} s is required"
                );
            }
        }
        Ok(())
    }
}
