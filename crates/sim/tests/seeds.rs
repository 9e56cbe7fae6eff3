use std::cell::RefCell;
use std::rc::Rc;

use statite_sim::{Detail, Plan, Promise, Report, ResourceUse, Trace, World, run, sweep, sweep_plans};

#[test]
fn a_fixed_set_of_seeds_keeps_every_promise_and_meets_every_kind_of_fault() {
    let sweep = sweep_plans(Plan::without_incidents, 0..800, 4, |_| {});
    let failures: Vec<_> = sweep.failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));

    let met = |prefix| sweep.tally.counts.keys().filter(|what| what.starts_with(prefix)).count();
    assert_eq!((met("faults: "), met("faults aimed at ")), (13, 6), "\n{}", sweep.tally);
    assert_eq!(met("station faults: "), 9, "\n{}", sweep.tally);
    for what in [
        "emissions after a note",
        "rollbacks that only stations could see",
        "reopenings that were timed",
        "handovers by fence",
        "elections won",
        "recoveries",
        "delta syncs",
        "retirements",
        "refusals: lost",
        "recoveries that lost an unseen tail",
    ] {
        assert!(sweep.tally.get(what) > 0, "the seeds had no {what}");
    }
}

#[test]
fn so_does_a_set_with_every_kind_of_incident() {
    let sweep = sweep(800..2_400, 4, |_| {});
    let failures: Vec<_> = sweep.failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));

    let incidents = sweep.tally.counts.keys().filter(|what| what.starts_with("incidents: ")).count();
    assert_eq!(incidents, 11, "\n{}", sweep.tally);
    for what in [
        "closes",
        "rounds of lines",
        "rounds of lines that broke off",
        "rounds of lines that never began",
        "fences through the site",
        "copies lost",
        "copies repeated",
        "copies delayed",
        "failed inputs",
        "suspensions",
        "turns left to another host",
        "resumptions by an operator",
        "old crews restarted",
        "upgrades done",
        "upgrades that failed",
        "upgrades refused",
        "refusals: barred",
        "refusals: displaced",
        "refusals: disputed",
        "refusals: expired",
        "refusals: out of step",
        "refusals: too many clients",
    ] {
        assert!(sweep.tally.get(what) > 0, "the seeds had no {what}");
    }
}

fn expect_sweep_to_meet(first: u64, wanted: &[&str]) {
    let sweep = sweep(first..first + 150, 4, |_| {});
    let failures: Vec<_> = sweep.failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    wanted.iter().for_each(|what| assert!(sweep.tally.get(what) > 0, "the seeds had no {what}"));
}

#[test]
fn so_does_a_set_whose_hosts_limp() {
    expect_sweep_to_meet(Plan::FIRST_WITH_LIMPING, &["faults: limping"]);
}

#[test]
fn so_does_a_set_whose_app_submits_jobs() {
    let wanted = [
        "jobs run",
        "jobs run to warm up",
        "jobs told of lost state",
        "results passed on to a later source",
        "workers started ahead of a fence",
        "workers that had lost their instances",
        "recoveries",
        "suspensions",
        "upgrades done",
    ];
    expect_sweep_to_meet(Plan::FIRST_WITH_JOBS, &wanted);
}

#[test]
fn so_does_a_set_with_live_data() {
    let wanted = [
        "parts of live inputs sent",
        "live inputs dropped",
        "transient outputs delivered",
        "transient outputs missed",
        "clients that joined afresh",
        "clients that returned after a removal",
        "sessions restored from a save",
        "recoveries",
    ];
    expect_sweep_to_meet(Plan::FIRST_WITH_LIVE_DATA, &wanted);
}

#[test]
fn so_does_a_set_whose_app_calls_named_services() {
    let wanted = [
        "calls answered",
        "calls not sent",
        "calls repeated",
        "calls unknown",
        "calls unknown after a restore or a loss",
        "last turns",
        "recoveries",
        "suspensions",
        "upgrades done",
    ];
    expect_sweep_to_meet(Plan::FIRST_WITH_CALLS, &wanted);
}

#[test]
fn so_does_a_set_whose_stations_release_messages() {
    let wanted = [
        "messages released by a station",
        "messages released on one station's word",
        "station faults: old disk",
        "station faults: revoked and replaced",
        "rollbacks that only stations could see",
    ];
    expect_sweep_to_meet(Plan::FIRST_WITH_LINK, &wanted);
}

/// Some of these sessions wait for good, so this asks only that nothing is lost or wrong, and that no host aborts.
#[test]
fn harsh_seeds_keep_every_promise_of_safety() {
    let sweep = sweep_plans(Plan::harsh, 0..400, 4, |_| {});
    let is_unsafe =
        |report: &&Report| report.violation.as_ref().is_some_and(|it| it.promise != Promise::Progress);
    let failures: Vec<_> = sweep.failures.iter().filter(is_unsafe).map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));

    let kinds = sweep.tally.counts.keys().filter(|what| what.starts_with("harsh faults: ")).count();
    assert_eq!(kinds, 7, "\n{}", sweep.tally);
    assert!(sweep.tally.get("inputs that followed another without a poll") > 0);
}

fn expect_no_failure(seed: u64) {
    let sweep = sweep(seed..seed + 1, 1, |_| {});
    assert!(sweep.failures.is_empty(), "{}", sweep.failures[0]);
}

/// R1731. Its story is in the protocol's `endings.rs`.
#[test]
fn a_forced_close_that_only_a_distant_host_has_gives_no_false_reason() {
    expect_no_failure(1_709_007_173);
}

/// R1732. Its story is in the protocol's `endings.rs`.
#[test]
fn a_closing_session_whose_log_is_unconfirmed_may_be_said_to_be_recovering() {
    expect_no_failure(1_709_079_320);
}

/// Each of these once refused a session that could have been served, or left its crew unsound. A seed
/// drifts as the protocol changes, so what guards each fix is the story that journal/simulation.md names.
#[test]
fn seeds_that_once_failed_keep_every_promise() {
    let slow_hosts = [7_044_513, 7_090_894, 7_098_431, 7_133_179, 7_469_738];
    for seed in [22_562, 24_995, 36_894, 39_889, 52_048, 92_586].into_iter().chain(slow_hosts) {
        let sweep = sweep_plans(Plan::without_incidents, seed..seed + 1, 1, |_| {});
        assert!(sweep.failures.is_empty(), "{}", sweep.failures[0]);
    }
    let repairs = [9_161_997, 9_305_001, 9_309_967, 9_405_393, 9_414_232, 40_008_496];
    for seed in [9_428_428, 40_098_731, 50_010_668].into_iter().chain(repairs) {
        let sweep = sweep_plans(Plan::with_near_hosts, seed..seed + 1, 1, |_| {});
        assert!(sweep.failures.is_empty(), "{}", sweep.failures[0]);
    }
}

/// A source once emitted to a client in the same poll in which it deleted a closed session.
#[test]
fn nothing_is_emitted_as_a_closed_session_is_deleted() {
    let sweep = sweep(8_406_130..8_406_131, 1, |_| {});
    assert!(sweep.failures.is_empty(), "{}", sweep.failures[0]);
}

/// A member whose log was restarted by a recovery once deleted its old base, just after the crew had lost its only other.
#[test]
fn an_old_base_is_kept_while_no_newer_one_can_be_had() {
    let sweep = sweep_plans(Plan::harsh, 6295..6296, 1, |_| {});
    assert!(sweep.failures.is_empty(), "{}", sweep.failures[0]);
}

#[test]
fn one_seed_gives_one_trace_whether_or_not_it_is_printed() {
    let traced = |seed| {
        let lines = Rc::new(RefCell::new(Vec::new()));
        let sink = Rc::clone(&lines);
        let report =
            run(seed, Trace::to(Detail::Everything, move |line| sink.borrow_mut().push(line.to_owned())));
        (report, lines.take())
    };
    for seed in 0..6 {
        let (report, lines) = traced(seed);
        assert!((report.clone(), lines) == traced(seed), "seed {seed} ran differently the second time");
        assert_eq!(report, run(seed, Trace::off()));
        assert_ne!(report.fingerprint, run(seed + 1, Trace::off()).fingerprint);
    }
}

#[test]
fn disks_and_links_do_not_grow_with_the_number_of_handovers() {
    let mut world = World::new(Plan::endurance(1), Trace::off());
    let marks: Vec<_> = (1..=600).map(|count| world.run_until_handover(count).unwrap()).collect();
    let (early, late) = (&marks[200..400], &marks[400..600]);
    let disks = |marks: &[ResourceUse]| marks.iter().map(|mark| mark.disk_bytes).sum::<u64>();
    let links = |marks: &[ResourceUse]| marks[199].link_bytes - marks[0].link_bytes;
    assert!(disks(late) * 10 <= disks(early) * 11, "disks grew from {} to {}", disks(early), disks(late));
    assert!(links(late) * 10 <= links(early) * 11, "links grew from {} to {}", links(early), links(late));
}

/// O1891.
#[test]
fn a_client_that_expires_as_it_joins_is_not_announced_to_the_app() {
    expect_no_failure(8_420_024_454);
}

/// K1892.
#[test]
fn the_oracle_gives_a_removed_client_no_broadcasts() {
    expect_no_failure(8_420_000_841);
    expect_no_failure(8_420_019_045);
}

/// K1892.
#[test]
fn a_close_owes_nothing_to_a_client_that_has_yet_to_connect() {
    expect_no_failure(22_000_000_337);
}

/// K2090.
#[test]
fn an_unknown_call_is_retold_after_two_upgrades_in_a_row() {
    expect_no_failure(22_000_003_201);
}

/// T2470.
#[test]
fn a_source_without_its_copy_does_not_answer_every_answer_with_more_notes() {
    expect_no_failure(54_000_010_836);
}
