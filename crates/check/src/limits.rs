//! The numbers in the promises.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Overload;

/// A fault excuses slow service for this long after it has ended.
pub const AFTERMATH: Duration = Duration::from_secs(5);

/// The defaults are the promises. A scenario sets only `lossy`, `least_handovers` and `overloads`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// Links have injected loss: the pause is judged against the control, and latency is only published.
    pub lossy: bool,
    pub pause_p95_ms: f64,
    pub above_floor_p50_ms: f64,
    pub above_floor_p999_ms: f64,
    /// The least average orbit time between planned moves, unless shorter windows force more moves.
    pub stay_s: f64,
    pub resume_s: f64,
    /// A refusal must end within this time after its cause has ended.
    pub reopen_s: f64,
    /// The same limit after an overload, counted from when there is enough capacity again.
    pub reopen_after_overload_s: f64,
    pub catch_up_s: f64,
    /// The largest allowed ratio of a cost late in a long run to the same cost early in it.
    pub growth: f64,
    pub pause_growth_ms: f64,
    /// A run with fewer planned handovers, or fewer controls, than this fails for lack of evidence.
    pub least_handovers: usize,
    /// How long after a later term's first packet a packet of an older term may leave, without a fault. A busy machine
    /// can deschedule a host between checking its lease and sending.
    pub flight_spread_ms: f64,
    /// Computed from the scenario, and in order of time.
    pub overloads: Vec<Overload>,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            lossy: false,
            pause_p95_ms: 10.0,
            above_floor_p50_ms: 3.0,
            above_floor_p999_ms: 20.0,
            stay_s: 60.0,
            resume_s: 2.0,
            reopen_s: 10.0,
            reopen_after_overload_s: 60.0,
            catch_up_s: 4.0,
            growth: 1.1,
            pause_growth_ms: 2.0,
            least_handovers: 0,
            flight_spread_ms: 100.0,
            overloads: Vec::new(),
        }
    }
}

impl Limits {
    pub(crate) fn flight_spread(&self) -> Duration {
        Duration::try_from_secs_f64(self.flight_spread_ms / 1e3).unwrap_or_default()
    }
}
