//! Seeds in which the cluster is upgraded. Only tests have version 8, so `statite sim` cannot run them. To run others:
//!
//!     MIXED_SEEDS=46000001000..46000002000 cargo test -p statite-sim --test mixed_builds

use statite_sim::{Detail, Plan, Trace, World, sweep_plans};

#[test]
fn a_cluster_that_is_upgraded_amid_faults_keeps_every_promise() {
    upgrade_amid_faults(Plan::mixed, &["records of version 8"]);
}

#[test]
fn so_does_one_that_is_upgraded_from_the_last_release() {
    upgrade_amid_faults(Plan::mixed_with_last_release, &[]);
}

fn upgrade_amid_faults(plan: fn(u64) -> Plan, also_wanted: &[&'static str]) {
    let seeds = std::env::var("MIXED_SEEDS").unwrap_or("46000000000..46000000150".into());
    let (first, end) = seeds.split_once("..").expect("MIXED_SEEDS is FIRST..END");
    let sweep = sweep_plans(plan, first.parse().unwrap()..end.parse().unwrap(), 4, |_| {});
    if let Some(first) = sweep.failures.first() {
        World::new(plan(first.seed), Trace::to(Detail::Story, |line| println!("{line}"))).finish();
    }
    let failures = Vec::from_iter(sweep.failures.iter().map(|it| (it.seed, &it.violation)));
    assert!(failures.is_empty(), "{failures:#?}");

    let wanted = [
        "hosts upgraded",
        "hosts put back to the earlier build",
        "sessions raised",
        "sessions raised beside outdated hosts",
        "recoveries",
    ];
    for &what in wanted.iter().chain(also_wanted) {
        println!("{what}: {}", sweep.tally.get(what));
        assert!(sweep.tally.get(what) > 0, "the seeds had no {what}");
    }
}
