//! The result of checking a record. It is small enough to send between machines.

use serde::{Deserialize, Serialize};
use statite_protocol::SiteId;

use crate::{Coverage, Distribution, Excuse, Handover, Latencies, Seeding, Spread, Usage, Violation};

/// The findings of one session, one machine or a whole run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Findings {
    pub sessions: Vec<SessionFindings>,
    pub handovers: Vec<Handover>,
    pub controls: Distribution,
    pub latencies: Latencies,
    pub violations: Vec<Violation>,
    #[serde(default)]
    pub coverage: Coverage,
    /// Added by the caller, from hosts' reports.
    pub seedings: Vec<Seeding>,
    /// Added by the caller: one series for each machine, in order of time.
    pub usage: Vec<Vec<Usage>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SessionFindings {
    pub session: u32,
    pub site: SiteId,
    pub offered: u64,
    pub served: u64,
    pub duration_s: f64,
    pub latency_ms: Spread,
    pub above_floor_ms: Spread,
    pub stalls: u64,
    pub longest_gap_ms: f64,
    /// The time to resume after each fault that hit the session.
    pub resumes_s: Vec<f64>,
    pub refusals: u64,
    #[serde(default)]
    pub first_served_s: Option<f64>,
    /// One for each time that it was refused under overload.
    #[serde(default)]
    pub excuses: Vec<Excuse>,
}

impl Findings {
    pub fn merge(&mut self, other: Findings) {
        self.controls.merge(&other.controls);
        self.latencies.merge(&other.latencies);
        self.sessions.extend(other.sessions);
        self.sessions.sort_by_key(|session| session.session);
        self.handovers.extend(other.handovers);
        self.handovers.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        self.violations.extend(other.violations);
        self.coverage.merge(&other.coverage);
        self.seedings.extend(other.seedings);
        self.usage.extend(other.usage);
    }
}

impl FromIterator<Findings> for Findings {
    fn from_iter<I: IntoIterator<Item = Findings>>(parts: I) -> Self {
        let mut whole = Self::default();
        parts.into_iter().for_each(|part| whole.merge(part));
        whole
    }
}
