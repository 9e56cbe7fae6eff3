//! What a dry run can see of promise 16, for a scenario that expects overload: who is refused, and for how long.

use std::time::Duration;

use serde::Serialize;
use statite_lab::report::OverloadReport;

use crate::session_report::SessionReport;
use crate::setup::Setup;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Containment {
    pub overloads: Vec<OverloadReport>,
    /// The reasons for which a real run would fail. Latency is not judged here.
    pub misses: Vec<String>,
}

impl Containment {
    pub(crate) fn of(setup: &Setup, sessions: &[SessionReport]) -> Option<Self> {
        let (least, limits) = (setup.scenario.expect.kept_under_overload?, setup.scenario.limits());
        let overloads = setup.overloads();
        // A session that an overload has refused is excused further refusals until it has caught up.
        let cause = |session: u32, began_s: f64| {
            let SessionReport { refusals, catch_ups, .. } = &sessions[session as usize];
            let since_s = catch_ups.iter().copied().rfind(|&at| at < began_s).unwrap_or(0.0);
            let spell = refusals.iter().map(|it| it.0).filter(|at| (since_s..=began_s).contains(at));
            spell
                .rev()
                .map(Duration::from_secs_f64)
                .find_map(|at| overloads.iter().rfind(|it| it.applies_to(session) && it.touches(at, at)))
        };
        let report = |overload| {
            let refusals =
                |session| sessions[session as usize].refusals.iter().map(move |it| cause(session, it.0));
            let was_refused = |session| refusals(session).any(|cause| cause == Some(overload));
            OverloadReport::new(overload, |session| sessions[session as usize].state_bytes, was_refused)
        };
        let reports: Vec<_> = overloads.iter().map(report).collect();

        let (mut needless, mut late, mut slow) = (0, 0, 0);
        for (number, session) in (0..).zip(sessions) {
            let refusals = || session.refusals.iter().map(|&(began_s, _)| began_s);
            let first_s = refusals().find(|&began_s| cause(number, began_s).is_some());
            let is_late = |began_s| {
                let reopened_s = session.reopenings.iter().copied().find(|&at| at > began_s);
                let due_s = cause(number, began_s)?.room_s? + limits.reopen_after_overload_s;
                Some(reopened_s.is_none_or(|at| at > due_s))
            };
            needless += usize::from(refusals().any(|began_s| cause(number, began_s).is_none()));
            late += usize::from(refusals().any(|began_s| is_late(began_s) == Some(true)));
            slow += usize::from(first_s.is_none() && session.longest_wait_s > limits.resume_s);
        }
        let counts = [
            (needless, "were refused outside any overload"),
            (late, "did not reopen within a minute of there being room"),
            (slow, "waited over 2 s and were not refused"),
        ];
        let mut misses = OverloadReport::shortfalls(&reports, least);
        misses.extend(
            counts.iter().filter(|it| it.0 > 0).map(|(count, what)| format!("{count} sessions {what}")),
        );
        Some(Self { overloads: reports, misses })
    }
}
