//! Seeds that each make one place late in one way, for 12 s. Moves and refusals are bounded, and service must be whole
//! again afterwards. `LATENESS_SEEDS=500 cargo test -p statite-protocol lateness_sweep -- --nocapture` runs more.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::late_links::moves;
use crate::stage::Stage;

const LASTS: u64 = 12_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Place {
    SourceToGround,
    FollowerToGround,
    EveryHostToGround,
    SourceToCrew,
    FollowerToCrew,
    SourceProcess,
    EveryHostProcess,
    StationProcess,
}

const PLACES: [Place; 8] = [
    Place::SourceToGround,
    Place::FollowerToGround,
    Place::EveryHostToGround,
    Place::SourceToCrew,
    Place::FollowerToCrew,
    Place::SourceProcess,
    Place::EveryHostProcess,
    Place::StationProcess,
];

/// Times are in milliseconds.
#[derive(Debug)]
struct Fault {
    place: Place,
    /// A link's delay rises to this, and a process's stalls to an eighth of it.
    lag: u64,
    ramp: u64,
    /// Whether the way up from the ground is late, and the way down.
    ways: [u64; 2],
    /// How long a process runs between two stalls.
    runs_for: u64,
}

impl Fault {
    fn of(seed: u64) -> Self {
        let draw = |what: &str, below: u64| xxh3_64_with_seed(what.as_bytes(), seed) % below;
        Self {
            place: PLACES[seed as usize % PLACES.len()],
            lag: 100 + draw("lag", 1900),
            ramp: draw("is gradual", 4).min(1) * (1000 + draw("ramp", 5000)),
            ways: [[1, 1], [1, 0], [0, 1]][draw("ways", 3) as usize],
            runs_for: 10 + draw("runs", 90),
        }
    }

    /// With `elapsed` at zero, this lifts the fault.
    fn impose(&self, stage: &mut Stage, elapsed: u64) {
        let lag = self.lag.min(self.lag * elapsed / self.ramp.max(1));
        let is_stalled = |phase: u64| (elapsed + phase) % (self.runs_for + self.lag / 8) < lag / 8;
        let ground = self.ways.map(|it| it * lag);
        match self.place {
            Place::SourceToGround => stage.ground_links.lag[0] = ground,
            Place::FollowerToGround => stage.ground_links.lag[1] = ground,
            Place::EveryHostToGround => stage.ground_links.lag = [ground; 6],
            Place::SourceToCrew => stage.mesh.lag_at[0] = lag,
            Place::FollowerToCrew => stage.mesh.lag_at[1] = lag,
            Place::SourceProcess => stage.hosts[0].frozen = is_stalled(0),
            Place::EveryHostProcess => stage
                .hosts
                .iter_mut()
                .zip(0..)
                .for_each(|(host, number)| host.frozen = is_stalled(17 * number)),
            Place::StationProcess => stage.stations[0].frozen = is_stalled(0),
        }
    }

    fn most_moves(&self) -> usize {
        match self.place {
            Place::FollowerToGround | Place::FollowerToCrew | Place::StationProcess => 0,
            Place::SourceToGround | Place::SourceToCrew | Place::SourceProcess => 1,
            Place::EveryHostToGround | Place::EveryHostProcess => 3,
        }
    }
}

/// Returns the moves, the refusals, and whether all went as it must.
fn run(fault: &Fault) -> (usize, usize, bool) {
    let mut stage = Stage::serving();
    stage.wanted = vec![0, 1, 2, 3];
    stage.ground_links.delays_notes = fault.place != Place::EveryHostToGround;
    stage.run(1000);
    for elapsed in (1..=LASTS).chain([0]) {
        fault.impose(&mut stage, elapsed);
        stage.run(1);
    }
    let is_whole = stage.is_whole_after(5000);
    let (moved, refused) = (moves(&stage).len(), stage.refusals.len());
    // A refusal is due if no host can serve a new input within 2 s.
    let may_refuse = fault.place == Place::EveryHostToGround;
    (moved, refused, is_whole && moved <= fault.most_moves() && (may_refuse || refused == 0))
}

#[test]
fn lateness_anywhere_costs_few_moves_and_service_is_whole_once_it_has_gone() {
    let seeds = std::env::var("LATENESS_SEEDS").map_or(24, |it| it.parse().expect("a number of seeds"));
    let mut failed = Vec::new();
    for (seed, fault) in (0..seeds).map(|seed| (seed, Fault::of(seed))) {
        let (moved, refused, is_good) = run(&fault);
        println!("seed {seed}: {moved} moves, {refused} refusals, passed: {is_good}, {fault:?}");
        failed.extend((!is_good).then_some(seed));
    }
    assert!(failed.is_empty(), "seeds {failed:?} failed");
}
