use statite_check::Promise::*;
use statite_check::{Event, Findings, Resource, Seeding};
use statite_protocol::wire::Reason;
use statite_protocol::{Ending, HostId};

use crate::story::*;

/// The links are overloaded from 10 to 20 s, and have enough capacity again at 25 s.
fn overloaded() -> Story {
    let mut story = Story { length: 100_000, ..Story::new() };
    story.limits.overloads.push(statite_check::Overload {
        of: Resource::Links,
        load: Some(1.5),
        from: ms(10_000),
        until: ms(20_000),
        room_s: Some(25.0),
        sessions: vec![0, 1],
        new_sessions: vec![],
    });
    story
}

/// Service stops, the client is told, and service resumes, at these times.
fn refused(story: Story, [stops, told, resumes]: [u64; 3]) -> Story {
    story.stalled(stops..resumes).refused(told, Reason::Unreachable, stops / 10 - 2)
}

fn shed() -> Story {
    refused(overloaded(), [19_000, 20_800, 40_000])
}

#[test]
fn a_session_that_is_refused_in_time_and_reopens_keeps_the_promise() {
    let verdict = shed().moving(40_000).verdict();
    assert_breaks(&verdict, &[]);
    assert!(!verdict.untested.contains(&Overload));
    assert_eq!((verdict.figures.handovers.planned, verdict.figures.pause_ms.count), (1, 0));
    assert!(verdict.figures.latency_ms.spread.max > Some(20_000.0), "the wait is still published");
}

#[test]
fn only_a_load_above_one_that_bears_on_the_session_excuses_anything() {
    let changes: [fn(&mut statite_check::Overload); 4] = [
        |it| it.load = Some(1.0),
        |it| it.sessions = vec![1],
        |it| it.until = ms(18_700),
        |it| (it.from, it.until) = (ms(20_900), ms(21_000)),
    ];
    for change in changes {
        let mut story = shed();
        change(&mut story.limits.overloads[0]);
        assert_breaks(&story.verdict(), &[NoHiding, RefusalIsRare]);
    }
}

#[test]
fn a_session_that_is_not_refused_is_excused_nothing() {
    assert_breaks(&overloaded().verdict(), &[]);
    assert_breaks(&overloaded().moving(15_000).stalled(15_000..15_500).verdict(), &[Pause, NoHiding]);
}

#[test]
fn a_refusal_comes_over_two_seconds_after_the_last_service() {
    assert_breaks(&refused(overloaded(), [15_000, 16_950, 40_000]).verdict(), &[]);
    assert_breaks(&refused(overloaded(), [15_000, 17_050, 40_000]).verdict(), &[Overload]);
    assert_breaks(&overloaded().stalled(15_000..17_100).verdict(), &[NoHiding, Overload]);
}

#[test]
fn a_session_reopens_over_a_minute_after_there_was_room() {
    assert_breaks(&refused(overloaded(), [19_000, 20_800, 84_900]).verdict(), &[]);
    let mut late = refused(overloaded(), [19_000, 20_800, 85_100]);
    assert_breaks(&late.verdict(), &[Overload]);
    late.limits.overloads[0].room_s = None;
    assert_breaks(&late.verdict(), &[]);
}

/// The record of a session that serves nothing from 19 s on.
fn never_served_again(story: &Story) -> statite_check::Verdict {
    story.tampered(|at, event| {
        at < ms(19_000) || matches!(event, Event::Offered { .. } | Event::Refused { .. } | Event::End { .. })
    })
}

#[test]
fn a_session_that_never_reopens_breaks_the_promise_or_leaves_it_untested() {
    assert_breaks(&never_served_again(&shed()), &[Overload]);
    let cut_short = never_served_again(&Story { length: 60_000, ..shed() });
    assert_breaks(&cut_short, &[]);
    assert!(cut_short.untested.contains(&Overload));
}

#[test]
fn overload_is_no_reason_to_end_a_session() {
    let story = Story { length: 30_000, ..overloaded() };
    let ended = story.refused(20_000, Reason::Ended(Ending::Lost), 1_898);
    assert_breaks(&never_served_again(&ended), &[AcknowledgedMeansKept, Overload]);
}

#[test]
fn the_excuse_runs_from_the_overloads_start_until_the_session_has_caught_up() {
    let also_stalled = |at| shed().moving(at).stalled(at..at + 500).verdict();
    assert_breaks(&also_stalled(8_000), &[Pause, NoHiding]);
    assert_breaks(&also_stalled(11_000), &[]);
    assert_breaks(&also_stalled(43_000), &[Pause, NoHiding]);
    assert_breaks(&refused(shed(), [50_000, 51_000, 52_000]).verdict(), &[NoHiding, RefusalIsRare]);
}

#[test]
fn a_late_successor_is_excused_only_to_a_refused_session() {
    let seeded = |story: Story, based_s| {
        let mut findings = story.findings(&story.events());
        let (host, hot_s) = (HostId(1), Some(based_s + 9.0));
        findings.seedings.push(Seeding {
            session: 0,
            host,
            based_s,
            hot_s,
            source_sets_s: None,
            is_unused: false,
        });
        findings.judge(1, &story.limits)
    };
    assert_breaks(&seeded(shed(), 15.0), &[]);
    assert_breaks(&seeded(shed(), 45.0), &[CatchUp]);
    assert_breaks(&seeded(overloaded(), 15.0), &[CatchUp]);
}

#[test]
fn a_new_session_is_served_while_a_running_one_is_refused() {
    let mut running = shed();
    running.limits.overloads[0].new_sessions = vec![1];
    let beside = |new: Story, first_served_s| {
        let mut new = new.findings(&new.events());
        (new.sessions[0].session, new.sessions[0].first_served_s) = (1, Some(first_served_s));
        Findings::from_iter([running.findings(&running.events()), new]).judge(2, &running.limits)
    };
    assert_breaks(&beside(overloaded(), 12.0), &[Overload]);
    assert_breaks(&beside(overloaded(), 30.0), &[]);
    assert_breaks(&beside(refused(overloaded(), [15_000, 16_000, 40_000]), 12.0), &[]);
}
