//! All that the page is told, as JSON. Times are seconds of the sky's schedule.

use serde::Serialize;
use serde_json::Value;
use statite_check::{Limits, Spread, Violation};
use statite_lab::feed::Stage;
use statite_protocol::{HostId, SiteId, Term};
use statite_sky::CellId;

use super::cost::Cost;
use super::scene::Scene;

#[derive(Serialize)]
pub struct View {
    #[serde(flatten)]
    pub heading: Heading,
    pub stage: Stage,
    pub offered: u64,
    pub served: u64,
    pub refusals: u64,
    /// Of the planned handovers among `pauses`.
    pub pause_ms: Spread,
    pub violations: Vec<Violation>,
    pub sessions: Vec<SessionView>,
    pub faults: Vec<Fault>,
    pub seconds: Vec<Moment>,
    pub pauses: Vec<Pause>,
    pub stories: Vec<Story>,
    pub costs: Vec<Cost>,
    /// Only while the lab runs.
    pub live: Option<Live>,
    /// Only afterwards: `report.json`, without the scenario.
    pub report: Option<Value>,
}

/// What is known before the run starts.
#[derive(Clone, Serialize)]
pub struct Heading {
    pub name: String,
    pub description: String,
    pub speedup: f64,
    pub hosts: u32,
    pub cells: u16,
    pub sites: Vec<String>,
    pub limits: Limits,
    /// How many sessions have clients whose record is checked. Other sessions are known only from host reports.
    pub checked_sessions: usize,
}

#[derive(Serialize)]
pub struct Live {
    pub now_s: f64,
    pub down: Vec<HostId>,
    /// The host that the button would kill now.
    pub victim: Option<HostId>,
    pub scene: Scene,
}

#[derive(Clone, Default, Serialize)]
pub struct SessionView {
    pub name: String,
    pub site: Option<SiteId>,
    pub cell: CellId,
    pub source: Option<HostId>,
    pub successor: Option<HostId>,
    pub crew: Vec<HostId>,
    pub refused: bool,
    /// Its state and what it waits for, if hosts say that it is not serving.
    pub halt: Option<(&'static str, String)>,
    /// The load of its jobs, if it has any.
    pub jobs: Option<String>,
    pub are_jobs_starved: bool,
}

#[derive(Clone, Serialize)]
pub struct Fault {
    pub at_s: f64,
    pub what: String,
    pub hosts: Vec<HostId>,
    /// The time until every client whose source the fault hit had heard from another host.
    pub resumed_after_s: Option<f64>,
}

/// One second of the run.
#[derive(Clone, Copy, Serialize)]
pub struct Moment {
    pub at_s: f64,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub max_ms: Option<f64>,
    pub live_mbit: f64,
    pub bulk_mbit: f64,
    pub link_use: f64,
}

/// A handover as the clients saw it.
#[derive(Clone, Serialize)]
pub struct Pause {
    pub at_s: f64,
    pub session: String,
    pub pause_ms: Option<f64>,
    pub planned: bool,
}

/// A handover as the hosts reported it.
#[derive(Clone, Serialize)]
pub struct Story {
    pub at_s: f64,
    pub session: String,
    #[serde(skip)]
    pub term: Term,
    /// What the clients measured, if they are checked.
    pub pause_ms: Option<f64>,
    /// As `statite session show --json` prints it.
    #[serde(flatten)]
    pub told: Value,
}

impl Moment {
    /// The worse of each figure, and the greater traffic, so that thinning a series hides no spike.
    pub fn worse(self, other: Self) -> Self {
        let most = |a: Option<f64>, b: Option<f64>| a.into_iter().chain(b).reduce(f64::max);
        Self {
            at_s: self.at_s,
            p50_ms: most(self.p50_ms, other.p50_ms),
            p99_ms: most(self.p99_ms, other.p99_ms),
            max_ms: most(self.max_ms, other.max_ms),
            live_mbit: self.live_mbit.max(other.live_mbit),
            bulk_mbit: self.bulk_mbit.max(other.bulk_mbit),
            link_use: self.link_use.max(other.link_use),
        }
    }
}
