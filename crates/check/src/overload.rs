//! The description of an overload, which a scenario supplies and promise 16 is judged against.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use statite_sky::SkyTime;

use crate::encoding::micros;

/// A client may take this long to report a gap in coverage.
pub(crate) const DETECTION: Duration = Duration::from_secs(2);

/// A time in which links or hosts cannot carry all that is due, however well they are used.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Overload {
    pub of: Resource,
    /// Demand divided by capacity. `None` if no capacity would be enough. At 1 or less the overload excuses nothing.
    pub load: Option<f64>,
    #[serde(rename = "from_us", with = "micros")]
    pub from: SkyTime,
    #[serde(rename = "until_us", with = "micros")]
    pub until: SkyTime,
    /// When there is capacity for all of its sessions again, if ever, in seconds of the sky's schedule.
    pub room_s: Option<f64>,
    /// The sessions that compete for the scarce resource.
    pub sessions: Vec<u32>,
    /// Those of `sessions` that open during the overload.
    pub new_sessions: Vec<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Resource {
    Links,
    Processors,
}

impl Overload {
    pub fn applies_to(&self, session: u32) -> bool {
        self.load.is_none_or(|load| load > 1.0) && self.sessions.contains(&session)
    }

    /// Whether `from..=until` overlaps the time in which this overload can cause a refusal.
    pub fn touches(&self, from: SkyTime, until: SkyTime) -> bool {
        self.from <= until && from <= self.until.saturating_add(DETECTION)
    }
}

impl fmt::Display for Overload {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let of = match self.of {
            Resource::Links => "links",
            Resource::Processors => "processors",
        };
        let (load, from, until) = (self.load.unwrap_or(f64::INFINITY), self.from, self.until);
        write!(
            f,
            "{of} at a load of {load:.2} from {:.0} to {:.0} s",
            from.as_secs_f64(),
            until.as_secs_f64()
        )
    }
}
