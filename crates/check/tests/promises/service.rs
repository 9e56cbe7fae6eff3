use statite_check::Promise::*;
use statite_check::{Event, Figures, Handover, Seeding, Severity, Usage};
use statite_protocol::wire::Reason;
use statite_protocol::{HostId, MoveCause};

use crate::story::*;

#[test]
fn a_sound_record_passes_with_its_figures() {
    let verdict = Story::new().moving(10_000).stalled(10_000..10_008).verdict();
    assert_breaks(&verdict, &[]);
    let figures = verdict.figures;
    assert_eq!((figures.inputs.offered, figures.inputs.served), (3_000, 3_000));
    assert_eq!((figures.handovers.planned, figures.handovers.unplanned), (1, 0));
    assert_eq!((figures.pause_ms.max, figures.hop_ms.max), (Some(4.0), Some(3.6)));
    assert!((figures.latency_ms.floor.unwrap() - 12.8).abs() < 0.02);
    assert!(figures.control_ms.count >= 10);
    assert_eq!(figures.control_ms.max, Some(0.0));
    assert_eq!(verdict.untested, [OneValue, HonestRefusal, AbruptLoss, CatchUp, FlatCost, Overload]);
}

#[test]
fn a_pause_is_the_worst_latency_anywhere_in_its_span() {
    let stalled_from = |at| Story::new().moving(10_000).stalled(at..at + 19).verdict();
    for at in [9_520, 10_000, 10_480] {
        assert_eq!(stalled_from(at).figures.pause_ms.max, Some(15.0));
        assert_breaks(&stalled_from(at), &[Pause]);
    }
    for at in [9_450, 10_550] {
        assert_eq!(stalled_from(at).figures.pause_ms.max, Some(0.0));
    }
}

#[test]
fn latency_that_was_raised_before_a_move_counts_against_the_early_median() {
    let mut story = Story::new().moving(20_000);
    story.stalls.extend((1_700..2_100).map(|n| n * 10..n * 10 + 9));
    let findings = story.findings(&story.events());
    assert_eq!(
        (findings.handovers[0].pause_ms, findings.handovers[0].early_pause_ms()),
        (Some(0.0), Some(5.0))
    );
}

#[test]
fn the_switch_holds_only_the_stalls_next_to_the_move() {
    let switch = |at| Story::new().moving(10_000).stalled(at..at + 19).verdict().figures.switch_ms.max;
    assert_eq!([9_900, 9_960, 10_030, 10_100].map(switch), [0.0, 15.0, 15.0, 0.0].map(Some));
}

#[test]
fn a_move_that_goes_wrong_keeps_its_whole_pause() {
    let verdict = Story::new().moving(10_000).stalled(10_000..18_004).verdict();
    assert_eq!(verdict.figures.pause_ms.max, Some(8_000.0));
    assert_breaks(&verdict, &[Pause, NoHiding]);
}

#[test]
fn neither_elections_nor_scheduled_moves_hide_the_others_pauses() {
    let story = Story::new().moving(10_000).stalled(10_000..10_019);
    for (long, short) in [(Some(MoveCause::Planned), None), (None, Some(MoveCause::Planned))] {
        let mut findings = story.findings(&story.events());
        findings.handovers[0].cause = long;
        let padding = Handover { cause: short, pause_ms: Some(1.0), ..findings.handovers[0].clone() };
        findings.handovers.extend(vec![padding; if long.is_some() { 40 } else { 10 }]);
        let verdict = findings.judge(1, &story.limits);
        assert_breaks(&verdict, &[Pause]);
        let Figures { pause_ms, pause_ms_by_cause, .. } = verdict.figures;
        assert_eq!((pause_ms.count, pause_ms.p95), (findings.handovers.len() as u64, Some(15.0)));
        assert_eq!(pause_ms_by_cause[&findings.handovers[0].cause_name()].count, 1);
    }
}

#[test]
fn only_a_fault_within_five_seconds_makes_a_move_unplanned() {
    let after_fault_at =
        |at| Story::new().hit(at..at, Severity::Single).moving(10_000).stalled(10_000..10_019);
    assert_eq!(after_fault_at(6_000).verdict().figures.handovers.unplanned, 1);
    assert_breaks(&after_fault_at(6_000).verdict(), &[]);
    assert_breaks(&after_fault_at(4_000).verdict(), &[Pause]);
}

#[test]
fn on_lossy_links_the_pause_is_judged_against_the_control() {
    let pausing_for = |pause: u64| {
        let mut story = Story::new().moving(10_000).stalled(10_000..10_004 + pause);
        story.stalls.extend((0..60).map(|n| n * 500 + 250..n * 500 + 274));
        story.limits.lossy = true;
        story.verdict()
    };
    assert_breaks(&pausing_for(29), &[]);
    assert_breaks(&pausing_for(31), &[Pause]);
}

#[test]
fn too_few_handovers_show_nothing() {
    let mut story = Story::new().moving(10_000);
    story.limits.least_handovers = 2;
    assert_breaks(&story.verdict(), &[Pause]);
}

#[test]
fn a_pause_is_hidden_in_high_latency() {
    assert_breaks(&Story { latency: 17, ..Story::new() }.moving(10_000).verdict(), &[NoHiding]);
}

#[test]
fn a_stall_away_from_handovers_is_counted_and_excused_only_by_a_fault() {
    let story = || Story::new().stalled(20_000..20_200);
    assert_breaks(&story().verdict(), &[NoHiding]);
    let excused = story().hit(16_000..16_000, Severity::Single).verdict();
    assert_breaks(&excused, &[]);
    assert_eq!(excused.figures.stalls_per_session_hour.map(f64::round), Some(116.0));
    assert_eq!(excused.figures.output_gap_ms.max, Some(206.0));
}

/// K1817.
#[test]
fn each_stall_is_counted_even_if_every_input_is_over_10_ms_above_the_floor() {
    let stalls_in = |latency, stalls: &[std::ops::Range<u64>]| {
        let figures = Story { latency, stalls: stalls.into(), ..Story::new() }.verdict().figures;
        (figures.stalls_per_session_hour.unwrap() / 116.0).round()
    };
    let three = [5_000..8_000, 9_000..9_030, 20_000..20_030];
    assert_eq!([stalls_in(6, &[]), stalls_in(6, &three)], [0.0, 3.0]);
    // The high latency is one of them.
    assert_eq!([stalls_in(40, &[]), stalls_in(40, &three)], [1.0, 4.0]);
}

#[test]
fn needless_moves_pad_the_sample() {
    let mut story = Story::new().moving(10_000).moving(20_000);
    assert_breaks(&story.verdict(), &[NoHiding]);
    story.windows = vec![0.0..11.0, 9.0..21.0, 19.0..40.0];
    assert_breaks(&story.verdict(), &[]);
}

#[test]
fn resuming_takes_too_long() {
    let resuming_at =
        |at| Story::new().hit(10_000..10_000, Severity::Single).moving(10_010).stalled(10_010..at);
    assert_eq!(resuming_at(11_900).verdict().figures.resume_s.max, Some(1.9));
    assert_breaks(&resuming_at(11_900).verdict(), &[]);
    assert_breaks(&resuming_at(12_005).verdict(), &[AbruptLoss]);
}

#[test]
fn a_fault_that_is_reported_late_is_timed_from_when_it_happened() {
    let story = Story::new().hit(10_000..10_000, Severity::Single).stalled(10_010..10_400);
    let mut events = story.events();
    events.sort_by_key(|(at, event)| if matches!(event, Event::Fault(_)) { *at + ms(1_500) } else { *at });
    let verdict = story.findings(&events).judge(1, &story.limits);
    assert_breaks(&verdict, &[]);
    assert_eq!(verdict.figures.resume_s.max, Some(0.4));
}

#[test]
fn a_fault_that_bites_late_is_still_timed() {
    assert_breaks(
        &Story::new().hit(10_000..10_000, Severity::Single).stalled(11_000..13_500).verdict(),
        &[AbruptLoss],
    );
}

#[test]
fn a_fault_while_the_clients_are_quiet_is_timed_from_their_next_input() {
    let resuming_at = |at| {
        let story =
            Story { latency: 4, ..Story::new() }.stalled(10_012..at).hit(10_005..10_005, Severity::Single);
        let mut events = story.events();
        // Every input from 10.01 s on comes a minute later.
        for (at, event) in events.iter_mut().filter(|(at, _)| *at >= ms(10_010)) {
            *at += ms(60_000);
            if let Event::Offered { due, .. } = event {
                *due = *at;
            }
        }
        story.findings(&events).judge(1, &story.limits).violations.iter().any(|it| it.promise == AbruptLoss)
    };
    assert_eq!([10_010, 12_500].map(resuming_at), [false, true]);
}

#[test]
fn an_absent_client_is_timed_from_its_return() {
    let back_at = |at| Story::new().hit(10_000..20_000, Severity::Absence).stalled(10_000..at).verdict();
    assert_breaks(&back_at(21_000), &[]);
    assert_breaks(&back_at(22_500), &[AbruptLoss]);
}

#[test]
fn a_refusal_needs_a_cause() {
    let refused = || Story::new().stalled(10_000..12_500).refused(11_000, Reason::Unreachable, 998);
    assert_breaks(&refused().verdict(), &[NoHiding, RefusalIsRare]);
    let one_fault = || refused().hit(10_000..10_000, Severity::Single);
    assert_breaks(&one_fault().verdict(), &[RefusalIsRare]);
    assert_breaks(&one_fault().hit(10_001..10_001, Severity::Single).verdict(), &[]);
    let no_standby = Story { windows: vec![0.0..1000.0, 100.0..1000.0, 100.0..1000.0], ..one_fault() };
    assert_breaks(&no_standby.verdict(), &[]);
}

/// K901.
#[test]
fn a_fatal_fault_that_the_session_survives_excuses_no_more_than_an_outage() {
    let late = Story::new().hit(10_000..12_000, Severity::Fatal).stalled(10_000..25_000);
    assert_breaks(&late.refused(11_000, Reason::Recovering, 998).verdict(), &[NoHiding, RefusalIsRare]);
    let later = Story::new().hit(2_000..3_000, Severity::Fatal).hit(10_000..12_000, Severity::Outage);
    let later = later.stalled(10_000..25_000).refused(11_000, Reason::Recovering, 998);
    assert_breaks(&later.verdict(), &[NoHiding, RefusalIsRare]);
}

#[test]
fn a_refusal_outlasts_its_cause() {
    let story = Story::new().hit(10_000..12_000, Severity::Outage).stalled(10_000..25_000);
    let verdict = story.refused(11_000, Reason::Recovering, 998).verdict();
    assert_breaks(&verdict, &[NoHiding, RefusalIsRare]);
}

#[test]
fn a_host_answers_after_it_has_set() {
    assert_breaks(
        &Story { windows: vec![0.0..29.0, 0.0..99.0, 0.0..99.0], ..Story::new() }.verdict(),
        &[Overhead],
    );
}

#[test]
fn inputs_fall_due_that_the_client_could_never_offer() {
    let verdict = Story::new().tampered(|_, event| {
        if let Event::End { inputs_due } = event {
            *inputs_due += 1;
        }
        true
    });
    assert_breaks(&verdict, &[Overhead]);
}

#[test]
fn a_successor_is_hot_too_late() {
    let story = Story::new();
    let seeded = |hot_s, source_sets_s| {
        let mut findings = story.findings(&story.events());
        findings.seedings.push(Seeding {
            session: 0,
            host: HostId(1),
            based_s: 10.0,
            hot_s,
            source_sets_s,
            is_unused: false,
        });
        findings.judge(1, &story.limits)
    };
    assert_breaks(&seeded(Some(13.9), None), &[]);
    assert_breaks(&seeded(Some(14.1), None), &[CatchUp]);
    assert_breaks(&seeded(None, None), &[CatchUp]);
    assert_breaks(&seeded(Some(20.0), Some(24.1)), &[]);
    assert_breaks(&seeded(Some(11.0), Some(14.9)), &[CatchUp]);
}

#[test]
fn cost_grows_over_a_long_haul() {
    let mut story = Story { length: 310_000, moves: (1..=305).map(|n| n * 1_000).collect(), ..Story::new() };
    story.limits.stay_s = 1.0;
    let findings = story.findings(&story.events());
    let judged = |leak: fn(&mut Usage), samples: u64| {
        let flat = |n| Usage {
            at_s: n as f64,
            link_bytes: n * 500,
            cpu_s: n as f64,
            memory_bytes: 900,
            disk_bytes: 900,
            file_pool_bytes: 900,
            open_files: 900,
        };
        let mut findings = findings.clone();
        findings.usage.push((0..samples).map(flat).collect());
        findings.usage[0].iter_mut().for_each(leak);
        findings.judge(1, &story.limits)
    };
    assert_breaks(&judged(|_| {}, 311), &[]);
    assert!((judged(|_| {}, 311).figures.growth.cpu.unwrap() - 1.0).abs() < 1e-9);
    assert_breaks(&judged(|_| {}, 200), &[FlatCost]);
    let leaks: [fn(&mut Usage); 6] = [
        |usage| usage.link_bytes += usage.at_s.powi(2) as u64,
        |usage| usage.cpu_s += usage.at_s.powi(2) / 1e3,
        |usage| usage.memory_bytes += usage.at_s as u64,
        |usage| usage.disk_bytes += usage.at_s as u64,
        |usage| usage.file_pool_bytes += 2 * usage.at_s as u64,
        |usage| usage.open_files += usage.at_s as u64,
    ];
    leaks.into_iter().for_each(|leak| assert_breaks(&judged(leak, 311), &[FlatCost]));

    story.stalls = (290..300).map(|n| n * 1_000..n * 1_000 + 8).collect();
    let slower =
        statite_check::Findings { usage: vec![], ..story.findings(&story.events()) }.judge(1, &story.limits);
    assert!(slower.violations.iter().any(|violation| violation.what.contains("pause p95 in ms is 4.0")));
}
