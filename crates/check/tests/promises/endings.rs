//! Sessions that are not being served when their record ends, and promises without evidence.

use std::time::Duration;

use statite_check::Promise::{self, *};
use statite_check::{Event, Severity, Verdict};
use statite_protocol::wire::{Reason, Refusal};
use statite_protocol::{ClientId, Ending, Seq};

use crate::story::*;

const CLOSED: Reason = Reason::Ended(Ending::Closed);
const FINAL_CHECKS: [Promise; 3] = [AcknowledgedMeansKept, EffectsOnce, NoDivergence];

/// The session serves inputs 1 to 1,000 and then refuses. `lacks` removes events from before that.
fn stops(reason: Reason, lacks: impl Fn(Duration, &Event) -> bool) -> Verdict {
    let story = Story::new().hit(10_020..10_020, Severity::Fatal).refused(10_500, reason, 1_000);
    story.tampered(|at, event| outlasts_service(event) || (at < ms(10_020) && !lacks(at, event)))
}

fn outlasts_service(event: &Event) -> bool {
    matches!(event, Event::Offered { .. } | Event::Refused { .. } | Event::End { .. } | Event::Fault(_))
}

fn last_receipts(_: Duration, event: &Event) -> bool {
    matches!(event, Event::Delivered { output: Seq(991..), .. })
}

fn last_effect(_: Duration, event: &Event) -> bool {
    matches!(event, Event::Effect { effect: Seq(10), .. })
}

/// The sink then has effects of turns that no client heard of.
fn late_outputs(at: Duration, event: &Event) -> bool {
    at > ms(5_000) && matches!(event, Event::Delivered { .. })
}

#[test]
fn a_session_that_stops_owing_nothing_keeps_its_promises() {
    for reason in [CLOSED, Reason::Recovering, Reason::Suspended("it trapped".into())] {
        for severity in [Severity::Outage, Severity::Fatal] {
            if reason == CLOSED && severity == Severity::Outage {
                continue;
            }
            let story = Story::new().hit(10_020..31_000, severity).refused(10_500, reason.clone(), 1_000);
            let verdict = story.tampered(|at, event| outlasts_service(event) || at < ms(10_020));
            assert_breaks(&verdict, &[]);
            let may_be_lost = severity == Severity::Fatal && reason != CLOSED;
            assert_eq!(
                FINAL_CHECKS.map(|promise| verdict.untested.contains(&promise)),
                [may_be_lost, false, false]
            );
        }
    }
}

#[test]
fn a_closed_session_must_have_delivered_everything() {
    assert_breaks(&stops(CLOSED, last_receipts), &[AcknowledgedMeansKept]);
    assert_breaks(&stops(CLOSED, last_effect), &[EffectsOnce]);
    assert_breaks(&stops(CLOSED, late_outputs), &[AcknowledgedMeansKept, NoDivergence]);
}

#[test]
fn a_record_that_ends_ahead_of_its_receipts_fails_and_says_how_long_they_had_stopped() {
    let message = |receipts_stop: u64| {
        let verdict = Story::new().stalled(29_000..30_999).tampered(|at, event| match event {
            Event::Delivered { output, .. } => at <= ms(receipts_stop) && *output <= Seq(2_950),
            Event::Acknowledged { through, .. } | Event::Arrived { acknowledged: through, .. } => {
                *through <= Seq(2_960)
            }
            _ => true,
        });
        verdict.violations.into_iter().find(|it| it.promise == AcknowledgedMeansKept).unwrap().what
    };
    let backlog = "before the record does; 40 more inputs were waiting for acknowledgement";
    let start = "inputs were acknowledged to 2960, but receipts end at";
    assert_eq!(message(31_000), format!("{start} 2950, 1.0ms {backlog}"));
    assert_eq!(message(29_000), format!("{start} 2898, 2.0s {backlog}"));
}

#[test]
fn what_a_refused_session_still_owes_is_never_reported_as_kept() {
    let unchecked = |lacks: fn(Duration, &Event) -> bool, promise| {
        let verdict = stops(Reason::Recovering, lacks);
        assert_breaks(&verdict, &[]);
        assert!(verdict.untested.contains(&promise), "{promise} is reported as kept");
        verdict.coverage.unchecked[&promise]
    };
    assert_eq!(unchecked(last_receipts, AcknowledgedMeansKept), 10);
    assert_eq!(unchecked(last_effect, EffectsOnce), 1);
    assert_eq!(unchecked(late_outputs, NoDivergence), 5);
}

/// An outage begins at 10 s and ends at `until`, and the session never serves again.
fn never_reopens(story: Story, until: u64) -> Verdict {
    let story = story.hit(10_020..until, Severity::Outage).refused(10_500, Reason::Unreachable, 1_000);
    story.tampered(|at, event| at < ms(10_020) || outlasts_service(event))
}

#[test]
fn inputs_that_wait_behind_a_refusal_at_the_end_are_not_reported_as_served() {
    let verdict = never_reopens(Story::new(), 31_000);
    assert_breaks(&verdict, &[]);
    assert!(verdict.untested.contains(&Overhead), "promise 12 is reported as kept");
    assert_eq!(verdict.coverage.unchecked[&Overhead], 2_000);
}

#[test]
fn a_final_state_that_was_never_shown_is_not_reported_as_equal() {
    let story = || Story { hides_final_state: true, ..Story::new() };
    assert_breaks(&story().verdict(), &[NoDivergence]);
    let verdict = never_reopens(story(), 31_000);
    assert_breaks(&verdict, &[]);
    assert!(verdict.untested.contains(&NoDivergence), "promise 6 is reported as kept");
}

#[test]
fn a_refusal_that_never_ends_is_reported_as_such() {
    let not_yet_due = never_reopens(Story::new(), 25_000);
    assert_breaks(&not_yet_due, &[]);
    assert!(not_yet_due.untested.contains(&RefusalIsRare), "promise 11 is reported as kept");

    let overdue = never_reopens(Story::new(), 12_000);
    let violation = overdue.violations.iter().find(|it| it.promise == RefusalIsRare).unwrap();
    assert!(violation.what.ends_with("and never ended"), "{}", violation.what);
}

/// K901.
#[test]
fn a_session_that_never_serves_after_a_fatal_fault_has_not_kept_its_inputs_or_reopened() {
    for reason in [Reason::Recovering, Reason::Ended(Ending::Lost)] {
        let untested = stops(reason, |_, _| false).untested;
        assert!(untested.contains(&AcknowledgedMeansKept) && untested.contains(&RefusalIsRare));
    }
}

#[test]
fn a_disputed_log_may_lack_acknowledged_inputs_only_if_every_copy_was_destroyed() {
    let broken = |severity, held| {
        let story = Story::new().hit(10_020..31_000, severity);
        let story = story.refused(10_500, Reason::Disputed { held: Seq(held) }, held);
        story.tampered(|at, event| at < ms(10_020) || outlasts_service(event))
    };
    assert_breaks(&broken(Severity::Outage, 1_000), &[]);
    assert_breaks(&broken(Severity::Outage, 900), &[AcknowledgedMeansKept]);
    assert_breaks(&broken(Severity::Fatal, 900), &[]);
}

/// A refused client has 100 more inputs acknowledged, and never a receipt for them.
fn reopens_without_receipts(reopens: u64) -> Verdict {
    let story =
        Story::new().hit(10_020..31_000, Severity::Outage).refused(10_500, Reason::Unreachable, 1_000);
    let story = story.with(reopens, Event::Acknowledged { client: CLIENT, through: Seq(1_100) });
    story.tampered(|at, event| {
        at < ms(10_020)
            || outlasts_service(event)
            || matches!(event, Event::Acknowledged { through: Seq(1_100), .. } if at == ms(reopens))
    })
}

/// K7: the acknowledgement has only overtaken its receipts, as it does behind a starved host's backlog.
#[test]
fn a_record_that_ends_between_an_acknowledgement_and_its_receipts_leaves_them_unchecked() {
    let verdict = reopens_without_receipts(29_990);
    assert!(
        verdict.violations.iter().all(|it| it.promise != AcknowledgedMeansKept),
        "a backlog is reported as a loss"
    );
    assert!(verdict.untested.contains(&AcknowledgedMeansKept));
}

#[test]
fn receipts_that_do_not_follow_a_reopening_within_two_seconds_are_lost() {
    assert!(reopens_without_receipts(27_900).violations.iter().any(|it| it.promise == AcknowledgedMeansKept));
}

#[test]
fn one_refused_client_does_not_excuse_a_missing_effect() {
    let refusal = Refusal { reason: Reason::Unreachable, saved_through: Seq(0) };
    let story = Story::new().hit(29_000..31_000, Severity::Outage);
    let story = story.with(29_500, Event::Refused { client: ClientId(1), refusal, until_reopened: false });
    assert_breaks(&story.verdict(), &[]);
    let verdict = story.tampered(|_, event| !matches!(event, Event::Effect { effect: Seq(30), .. }));
    assert_breaks(&verdict, &[EffectsOnce]);
}

#[test]
fn a_session_that_never_served_tests_only_its_refusal() {
    let verdict = Story::new()
        .hit(0..31_000, Severity::Outage)
        .refused(500, Reason::Unreachable, 0)
        .tampered(|_, event| outlasts_service(event));
    assert_breaks(&verdict, &[]);
    let kept: Vec<_> = Promise::ALL.into_iter().filter(|it| !verdict.untested.contains(it)).collect();
    assert_eq!(kept, [CompleteRecord, HonestRefusal, AbruptLoss]);
}

#[test]
fn latency_is_not_tested_when_faults_or_loss_excuse_every_input() {
    assert!(!Story::new().verdict().untested.contains(&NoHiding));
    assert!(Story::new().hit(0..30_000, Severity::Single).verdict().untested.contains(&NoHiding));
    let mut lossy = Story::new();
    lossy.limits.lossy = true;
    assert!(lossy.verdict().untested.contains(&NoHiding));
}

#[test]
fn only_a_repeat_tests_that_a_number_has_one_value() {
    assert!(Story::new().verdict().untested.contains(&OneValue));
    let verdict = Story::new().with(9_000, arrival(0, 1, 5, payload(5))).verdict();
    assert_eq!(verdict.coverage.samples[&OneValue], 1);
}
