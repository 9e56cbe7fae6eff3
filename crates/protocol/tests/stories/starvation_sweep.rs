//! Seeds in which a machine is starved in bursts for minutes, or a source is lost while something else is a little slow.
//! `STARVATION_SEEDS=200 cargo test -p statite-protocol starvation_sweep -- --nocapture` runs more.

use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::late_links::moves;
use crate::stage::Stage;

/// Promise 9 allows three moves in this many milliseconds.
const LASTS: u64 = 150_000;

struct Draws(u64, u64);

impl Draws {
    fn below(&mut self, limit: u64) -> u64 {
        self.1 += 1;
        xxh3_64_with_seed(&self.1.to_le_bytes(), self.0) % limit
    }
}

/// Spells of trouble, with seconds of calm between them.
#[derive(Default)]
struct Bursts {
    begins: u64,
    ends: u64,
    /// In thousandths.
    depth: u64,
}

impl Bursts {
    /// How deep the present one is.
    fn at(&mut self, now: u64, draws: &mut Draws) -> u64 {
        if now >= self.ends {
            let begins = now + 2000 + draws.below(12_000);
            *self = Self { begins, ends: begins + 500 + draws.below(4000), depth: 300 + draws.below(700) };
        }
        if now >= self.begins { self.depth } else { 0 }
    }
}

#[derive(Clone, Copy, Debug)]
enum Starved {
    /// The client's machine falls behind with its packets, to and from every host alike.
    Ground,
    /// All hosts share a machine, whose processes wait for cores in the same spells.
    SharedCores,
    /// Their turns do, and not their live threads.
    Turns,
    StationProcesses,
}

fn starve(stage: &mut Stage, what: Starved, draws: &mut Draws) {
    let (mut bursts, mut queue, mut runs_at) = (Bursts::default(), 0, [0; 6]);
    for now in 0..LASTS {
        let depth = bursts.at(now, draws);
        let mut waits = |process: usize| {
            if now > runs_at[process] + 10 && depth > 0 {
                runs_at[process] = now + draws.below(depth / 4);
            }
            now < runs_at[process]
        };
        match what {
            Starved::Ground => {
                queue = if depth > 0 { (queue + depth / 2).min(700_000) } else { queue.saturating_sub(500) };
                stage.ground_links.lag = [[queue / 1000; 2]; 6];
            }
            Starved::SharedCores => {
                stage.hosts.iter_mut().enumerate().for_each(|(at, it)| it.frozen = waits(at))
            }
            Starved::Turns => {
                let wait = Duration::from_micros(3 * depth);
                stage.hosts.iter_mut().for_each(|it| (it.turn_cost, it.core_wait) = (wait, wait * 9 / 10));
            }
            Starved::StationProcesses => {
                stage.stations.iter_mut().enumerate().for_each(|(at, it)| it.frozen = waits(at))
            }
        }
        stage.run(1);
    }
    stage.ground_links.lag = [[0; 2]; 6];
    stage.stations.iter_mut().for_each(|it| it.frozen = false);
    for host in &mut stage.hosts {
        (host.frozen, host.turn_cost, host.core_wait) = Default::default();
    }
}

fn sweep(usual_seeds: u64, run: impl Fn(&mut Stage, &mut Draws) -> (String, bool)) {
    let seeds = std::env::var("STARVATION_SEEDS").map_or(usual_seeds, |it| it.parse().expect("a number"));
    let fails = |&seed: &u64| {
        let mut stage = Stage::serving();
        stage.wanted = vec![0, 1, 2, 3];
        stage.run(1000);
        let (fault, is_good) = run(&mut stage, &mut Draws(seed, 0));
        let (moved, refused, waited) = (moves(&stage).len(), stage.refusals.len(), stage.worst_wait);
        let is_whole = stage.is_whole_after(5000);
        println!("seed {seed}, {fault}: {moved} moves, {refused} refusals, {waited} ms, whole: {is_whole}");
        !(is_good && is_whole)
    };
    assert_eq!(Vec::from_iter((0..seeds).filter(fails)), [0; 0], "these seeds failed");
}

fn sweep_starved(what: Starved) {
    sweep(2, |stage, draws| {
        starve(stage, what, draws);
        // Behind the ground's queue an input can take 1.8 s on any host, and a refusal is then due.
        let may_refuse = matches!(what, Starved::Ground) && stage.worst_wait > 1800;
        (format!("{what:?}"), moves(stage).len() <= 3 && (may_refuse || stage.refusals.is_empty()))
    });
}

/// T3380.
#[test]
fn a_starved_ground_moves_its_session_no_more_than_promise_9_allows() {
    sweep_starved(Starved::Ground);
}

#[test]
fn nor_do_hosts_that_wait_for_cores() {
    sweep_starved(Starved::SharedCores);
}

#[test]
fn nor_do_turns_that_wait_for_cores() {
    sweep_starved(Starved::Turns);
}

#[test]
fn nor_do_stations_that_wait_for_cores() {
    sweep_starved(Starved::StationProcesses);
}

#[test]
fn a_source_that_is_lost_while_a_followers_disk_is_slow_gets_nobody_refused() {
    sweep(8, |stage, draws| {
        let (slow, sync) = (1 + draws.below(2) as usize, 10 + draws.below(300));
        let (before, is_back) = (draws.below(8000), draws.below(2) == 0);
        stage.hosts[slow].sync_interval = sync.into();
        stage.run(before);
        let lost = stage.source().expect("a source");
        stage.kill(lost);
        stage.run(2000);
        if is_back {
            stage.start(lost);
        }
        stage.run(13_000);
        stage.hosts[slow].sync_interval = stage.hosts[5].sync_interval;
        let fault = format!("host {slow} syncs each {sync} ms from {before} ms before, back: {is_back}");
        (fault, moves(stage).len() <= 2 && stage.worst_wait < 2000 && stage.refusals.is_empty())
    });
}
