//! How much of the state was served throughout each overload.

use std::fmt;

use serde::{Deserialize, Serialize};
use statite_check::Overload;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OverloadReport {
    #[serde(flatten)]
    pub overload: Overload,
    pub sessions_refused: usize,
    /// The share of its sessions' state that belongs to those which were not refused.
    pub kept: f64,
}

impl OverloadReport {
    pub fn new(
        overload: &Overload,
        state_bytes: impl Fn(u32) -> u64,
        was_refused: impl Fn(u32) -> bool,
    ) -> Self {
        let all = || overload.sessions.iter().copied();
        let refused = || all().filter(|&session| was_refused(session));
        let share =
            refused().map(&state_bytes).sum::<u64>() as f64 / all().map(&state_bytes).sum::<u64>() as f64;
        Self { overload: overload.clone(), sessions_refused: refused().count(), kept: 1.0 - share }
    }

    /// What falls short of `expect.kept_under_overload`.
    pub fn shortfalls(reports: &[Self], least: f64) -> Vec<String> {
        let none =
            reports.is_empty().then(|| "the scenario expects overload, and its load is never above 1".into());
        let short = reports.iter().filter(|it| it.kept < least);
        short.map(|it| format!("{it}, and the scenario expects {:.0}%", 100.0 * least)).chain(none).collect()
    }
}

impl fmt::Display for OverloadReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { overload, sessions_refused, kept } = self;
        let (sessions, kept) = (overload.sessions.len(), 100.0 * kept);
        write!(
            f,
            "{overload}: {sessions_refused} of {sessions} sessions refused, {kept:.0}% of the state kept in service"
        )
    }
}
