//! Answers from a host's own threads that come after what they answer has gone.

use std::time::Duration;

use bytes::Bytes;
use statite_protocol::{CopyId, CopyReport, Input, JobReport, Seq, ServiceAnswer, Term};

use crate::stage::Stage;

#[test]
fn a_report_from_a_copy_that_was_discarded_does_not_touch_its_replacement() {
    let mut stage = Stage::serving();
    let (session, copy) = (stage.spec.id(), stage.hosts[1].copy_id);
    let report = CopyReport::Failed("it was dropped".into());
    stage.hosts[1].inbox.push_back(Input::Copy(JobReport {
        session,
        copy: CopyId(copy.0 - 1),
        job: 0,
        report,
    }));
    stage.run(500);
    assert_eq!(stage.hosts[1].copy_id, copy);
}

/// After a recovery, the effect with that number may be another one.
#[test]
fn an_answer_to_a_call_of_an_earlier_term_is_not_logged() {
    let mut stage = Stage::serving();
    (stage.payload, stage.sink_away) = ("effect", true);
    stage.run_until("the sink is called", |stage| !stage.calls.is_empty());
    let answer = ServiceAnswer::Effect { number: Seq(1), status: 200, body: Bytes::new() };
    stage.hosts[0].inbox.push_back(Input::Service { session: stage.spec.id(), term: Term(0), answer });
    stage.run(500);
    assert_eq!(stage.applied.len(), 1);
}

/// A thread pool once let this happen. The ledger is built from the reports, and no digest covers it.
#[test]
fn reports_that_overtake_each_other_are_put_in_order() {
    assert!(keeps_its_copy_after(|reports| reports.swap(0, 1)));
}

#[test]
fn a_copy_whose_reports_are_wrongly_numbered_is_discarded() {
    assert!(!keeps_its_copy_after(|reports| {
        let [(_, Input::Copy(first)), (_, Input::Copy(second))] = reports else { unreachable!() };
        std::mem::swap(&mut first.report, &mut second.report);
    }));
}

/// Either way, the host must go on to serve the right outputs.
fn keeps_its_copy_after(intercept: impl FnOnce(&mut [(Duration, Input)])) -> bool {
    let mut stage = Stage::serving();
    let copy = stage.hosts[1].copy_id;
    stage.hosts[1].turn_cost = Duration::from_millis(5);
    stage.run_until("two reports are on their way", |stage| stage.hosts[1].reports.len() == 2);
    intercept(stage.hosts[1].reports.make_contiguous());
    stage.hosts[1].turn_cost = Duration::ZERO;
    stage.wanted_source = Some(1);
    stage.run_until("host 1 leads", |stage| stage.source() == Some(1));
    stage.expect_service();
    stage.hosts[1].copy_id == copy
}
