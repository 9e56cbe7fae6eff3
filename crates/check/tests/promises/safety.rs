use statite_check::Promise::*;
use statite_check::{Event, Fault, Severity};
use statite_protocol::wire::Reason;
use statite_protocol::{Ending, Seq, Term};

use crate::story::*;

fn effect(term: u64, number: u64, body: u64, applied: bool) -> Event {
    Event::Effect { term: Term(term), effect: Seq(number), body: payload(body), applied }
}

/// The client hears nothing after 10 s, when it has 998 inputs acknowledged.
fn falls_silent(story: Story) -> statite_check::Verdict {
    story.tampered(|at, event| {
        at < ms(10_000)
            || matches!(
                event,
                Event::Offered { .. } | Event::Refused { .. } | Event::End { .. } | Event::Fault(_)
            )
    })
}

#[test]
fn two_hosts_in_one_term() {
    assert_breaks(&Story::new().with(5_020, arrival(1, 1, 500, payload(500))).verdict(), &[OneEmitter]);
}

#[test]
fn an_old_term_may_trail_only_by_its_flight_or_through_a_freeze() {
    let straggler = |at| Story::new().moving(10_000).with(at, arrival(0, 1, 990, payload(990)));
    assert_breaks(&straggler(10_020).verdict(), &[]);
    assert_breaks(&straggler(11_000).verdict(), &[OneEmitter]);
    assert_breaks(&straggler(11_000).hit(9_900..11_000, Severity::Single).verdict(), &[OneEmitter]);
    let freeze =
        Fault { kind: "freeze".into(), lasts: ms(1_100), severity: Severity::Single, delays_packets: true };
    assert_breaks(&straggler(11_000).with(9_900, Event::Fault(freeze)).verdict(), &[]);
}

/// Hands over at 10 s. The old term's last packet arrives at `at`, having left between these times.
fn straggler_that_left(at: u64, earliest: u64, latest: u64) -> statite_check::Verdict {
    let mut packet = arrival(0, 1, 990, payload(990));
    if let Event::Arrived { sent, .. } = &mut packet {
        *sent = Some(statite_check::Departure { earliest: ms(earliest), latest: ms(latest) });
    }
    Story::new().moving(10_000).with(at, packet).verdict()
}

#[test]
fn an_old_term_is_judged_by_when_it_left_and_doubt_counts_against_it() {
    assert_breaks(&straggler_that_left(10_700, 9_990, 9_992), &[]);
    assert_breaks(&straggler_that_left(10_700, 10_600, 10_602), &[OneEmitter]);
    assert_breaks(&straggler_that_left(10_700, 9_990, 10_600), &[OneEmitter]);
}

#[test]
fn a_second_emitter_is_caught_though_the_network_held_up_the_new_term() {
    let verdict = Story::new().moving(10_000).tampered(|_, event| {
        if let Event::Arrived { term: statite_protocol::Term(2), sent, .. } = event {
            *sent = Some(statite_check::Departure { earliest: ms(9_300), latest: ms(9_301) });
        }
        true
    });
    assert_breaks(&verdict, &[OneEmitter]);
}

#[test]
fn a_duplicate_that_the_client_filters_out_has_other_bytes() {
    assert_breaks(&Story::new().with(9_000, arrival(0, 1, 5, payload(5))).verdict(), &[]);
    assert_breaks(&Story::new().with(9_000, arrival(0, 1, 5, payload(6))).verdict(), &[OneValue]);
}

#[test]
fn a_reissued_effect_has_other_bytes() {
    assert_breaks(&Story::new().with(1_500, effect(1, 1, 100, false)).verdict(), &[]);
    assert_breaks(&Story::new().with(1_500, effect(1, 1, 7, false)).verdict(), &[OneValue]);
}

#[test]
fn an_output_is_delivered_twice() {
    let again =
        Event::Delivered { client: CLIENT, output: Seq(500), payload: payload(500), receipt_for: None };
    assert_breaks(&Story::new().with(5_016, again).verdict(), &[Order]);
}

#[test]
fn an_acknowledged_input_is_skipped_along_with_its_output() {
    let verdict =
        Story::new().tampered(|_, event| !matches!(event, Event::Delivered { output: Seq(77), .. }));
    assert_breaks(&verdict, &[Order, AcknowledgedMeansKept]);
}

#[test]
fn acknowledged_inputs_never_get_their_receipts() {
    let verdict =
        Story::new().tampered(|_, event| !matches!(event, Event::Delivered { output: Seq(2_999..), .. }));
    assert_breaks(&verdict, &[AcknowledgedMeansKept, Overhead]);
}

#[test]
fn an_input_is_acknowledged_before_it_exists() {
    let early = Event::Acknowledged { client: CLIENT, through: Seq(900) };
    assert_breaks(&Story::new().with(1_000, early).verdict(), &[AcknowledgedMeansKept]);
}

#[test]
fn data_is_lost_only_when_every_copy_was_destroyed() {
    let lost =
        |severity| Story::new().hit(10_000..10_000, severity).refused(11_000, Reason::Ended(Ending::Lost), 0);
    assert_breaks(&falls_silent(lost(Severity::Fatal)), &[]);
    assert_breaks(&falls_silent(lost(Severity::Outage)), &[AcknowledgedMeansKept, RefusalIsRare]);
}

#[test]
fn an_effect_is_applied_twice_or_early_or_never() {
    assert_breaks(&Story::new().with(1_500, effect(1, 1, 100, true)).verdict(), &[EffectsOnce]);
    assert_breaks(&Story::new().with(1_500, effect(1, 3, 300, false)).verdict(), &[EffectsOnce]);
    let verdict = Story::new().tampered(|_, event| !matches!(event, Event::Effect { effect: Seq(30), .. }));
    assert_breaks(&verdict, &[EffectsOnce]);
}

#[test]
fn an_output_is_consistently_wrong() {
    let verdict = Story::new().tampered(|_, event| {
        match event {
            Event::Arrived { first: Seq(42), outputs, .. } => outputs[0] = payload(0),
            Event::Delivered { output: Seq(42), payload: bytes, .. } => *bytes = payload(0),
            _ => {}
        }
        true
    });
    assert_breaks(&verdict, &[NoDivergence]);
}

#[test]
fn a_refusal_misstates_what_is_saved() {
    let refused = |saved| {
        let story = Story::new().hit(10_000..12_000, Severity::Outage).stalled(10_000..12_500);
        story.refused(11_000, Reason::Recovering, saved).verdict()
    };
    assert_breaks(&refused(998), &[]);
    assert_breaks(&refused(900), &[HonestRefusal]);
    assert_breaks(&refused(2_000), &[HonestRefusal]);
}

#[test]
fn a_session_carries_on_after_it_was_lost() {
    let story = Story::new().hit(10_000..10_000, Severity::Fatal).stalled(10_000..12_000);
    assert_breaks(&story.refused(11_000, Reason::Ended(Ending::Lost), 0).verdict(), &[HonestRefusal]);
}

#[test]
fn a_session_carries_on_from_older_state() {
    let verdict = Story::new().tampered(|_, event| {
        if let Event::Delivered { receipt_for: Some(input @ Seq(2_000..)), .. } = event {
            *input = *input - 10;
        }
        true
    });
    assert_breaks(&verdict, &[AcknowledgedMeansKept, HonestRefusal, NoHiding, Overhead]);
}
