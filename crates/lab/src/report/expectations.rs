//! What fails a run besides a broken promise: it did too little, or not what its scenario says.

use statite_check::{Promise, Violation};

use super::{Evidence, Report};

pub(super) fn unmet(report: &Report, evidence: &Evidence) -> Vec<Violation> {
    let (expect, figures) = (&report.scenario.expect, &report.figures);
    let mut unmet = evidence.problems.clone();
    if evidence.stopped {
        unmet.push(format!("the run was stopped after {:.1} s", evidence.duration_s));
    }
    for fault in &evidence.faults {
        unmet.extend(fault.failure.as_ref().map(|why| format!("`{}` never fired: {why}", fault.what)));
    }
    for (what, found, least) in [
        ("planned handovers", figures.handovers.planned as u64, expect.handovers),
        ("handovers of some session", figures.handovers.per_session_min as u64, expect.handovers_per_session),
        ("faults", report.faults.injected, expect.faults),
        ("refusals", figures.refusals, expect.refusals),
    ] {
        if found < least {
            unmet.push(format!("there were {found} {what}, and the scenario expects {least}"));
        }
    }
    let mut unmet: Vec<_> =
        unmet.into_iter().map(|what| Violation::of_run(Promise::CompleteRecord, what)).collect();
    if expect.no_refusal && figures.refusals > 0 {
        let what = format!("there were {} refusals, and the scenario allows none", figures.refusals);
        unmet.push(Violation::of_run(Promise::RefusalIsRare, what));
    }
    unmet
}
