//! What the membrane costs: `cargo bench -p statite-reference --bench membrane [turns|cuts|images|sqlite]`.

use std::{
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use rand::RngCore;
use statite_membrane::{Bundle, Engine, Finish, Program, SystemBindings, Wasm};
use statite_protocol::{App, ClientId, Emission, Event};
use statite_reference::Settings;

const CUTS: usize = 11;

struct Session {
    wasm: Wasm,
    /// One video packet to seven of telemetry.
    inputs: Vec<Event>,
    turns: usize,
    tape: Vec<u8>,
    emitted: Vec<Emission>,
}

impl Session {
    fn new(engine: Engine, settings: &Settings) -> Self {
        let bundle = statite_reference::bundle("http://127.0.0.1:1").unwrap();
        let program = Program::load(&bundle, engine).unwrap();
        let mut wasm = Wasm::new(&program, Box::new(SystemBindings::default())).unwrap();
        let client = ClientId(0);
        for event in [Event::Start { args: settings.encode() }, Event::Joined { client }] {
            wasm.record(&event, &mut Vec::new(), &mut Vec::new()).unwrap();
        }
        let input = |number| {
            let mut payload = vec![0; if number % 8 == 0 { 1200 } else { 80 }];
            rand::rng().fill_bytes(&mut payload);
            Event::Input { client, payload: Bytes::from(payload) }
        };
        Self { wasm, inputs: (0..64).map(input).collect(), turns: 0, tape: Vec::new(), emitted: Vec::new() }
    }

    fn turn(&mut self) {
        self.tape.clear();
        self.emitted.clear();
        self.turns += 1;
        self.wasm
            .record(&self.inputs[self.turns % self.inputs.len()], &mut self.tape, &mut self.emitted)
            .unwrap();
    }

    /// The median over batches, in microseconds.
    fn turn_time(&mut self) -> f64 {
        let batches = (0..41).map(|_| timed(|| (0..400).for_each(|_| self.turn())).1);
        spread(batches.collect())[0] * 1e3 / 400.0
    }

    /// Cuts while turns run at `rate`. Returns the longest stop, the total time, the rounds and the slowest turn.
    fn cut(&mut self, rate: f64) -> (Duration, Duration, usize, Duration) {
        let (began, turns_before) = (Instant::now(), self.turns);
        let (mut cut, mut longest) = timed(|| self.wasm.begin_cut());
        let mut slowest = Duration::ZERO;
        for round in 1.. {
            let copier = thread::spawn(move || cut.copy().map(|()| cut).unwrap());
            while !copier.is_finished() {
                if ((self.turns - turns_before) as f64) < began.elapsed().as_secs_f64() * rate {
                    slowest = slowest.max(timed(|| self.turn()).1);
                }
            }
            let copied = copier.join().unwrap();
            let (finish, stop) = timed(|| self.wasm.finish_cut(copied));
            longest = longest.max(stop);
            match finish {
                Finish::Again(again) => cut = again,
                Finish::Foreign | Finish::Failed => panic!("the cut was begun here, and no turn failed"),
                Finish::Done(image, _) => {
                    let total = began.elapsed();
                    assert!(image.memory() == self.wasm.image().unwrap().memory());
                    return (longest, total, round, slowest);
                }
            }
        }
        unreachable!()
    }
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let began = Instant::now();
    (work(), began.elapsed())
}

/// The median and the maximum, in milliseconds.
fn spread(mut times: Vec<Duration>) -> [f64; 2] {
    times.sort();
    [times[times.len() / 2], times[times.len() - 1]].map(|time| time.as_secs_f64() * 1e3)
}

fn turns() {
    let bare = Settings { state_mib: 1, compute_us: 0.0, writes: 0, ..Settings::default() };
    let loads = [
        ("1 MiB, no compute", bare),
        ("no compute", Settings { compute_us: 0.0, ..Settings::default() }),
        ("reference", Settings::default()),
    ];
    for engine in Engine::ALL {
        for (name, settings) in &loads {
            let (mut session, start) = timed(|| Session::new(engine, settings));
            let plain = session.turn_time();
            let mut cut = session.wasm.begin_cut();
            cut.copy().unwrap();
            let cutting = session.turn_time();
            println!(
                "{engine:9} {name:18} turn {plain:7.2} µs, during a cut {cutting:7.2} µs; start {start:.0?}"
            );
        }
    }
}

fn cuts() {
    let uniform = Settings { writes: 4, hot_share: 0.0, ..Settings::default() };
    let loads = [
        ("256 MiB, reference", Settings::default(), 4e3),
        ("256 MiB, 16,000 pages/s", uniform.clone(), 4e3),
        ("256 MiB, 200,000 pages/s", uniform, 50e3),
        ("1 GiB, reference", Settings { state_mib: 1024, ..Settings::default() }, 4e3),
    ];
    for (name, settings, rate) in loads {
        let mut session = Session::new(Engine::Cranelift, &settings);
        let cuts: Vec<_> = (0..CUTS).map(|_| session.cut(rate)).collect();
        let stop = spread(cuts.iter().map(|cut| cut.0).collect());
        let total = spread(cuts.iter().map(|cut| cut.1).collect());
        let rounds = cuts.iter().map(|cut| cut.2).max().unwrap();
        let turn = spread(cuts.iter().map(|cut| cut.3).collect());
        let after = session.turn_time();
        println!(
            "{name:25} [p50, max] stop {stop:.3?} ms, slowest turn {turn:.3?} ms, \
             in all {total:.0?} ms; {rounds} rounds; then {after:.2} µs a turn"
        );
    }
}

fn images() {
    let wasm = Session::new(Engine::Cranelift, &Settings::default()).wasm;
    let (mut copies, mut drops) = (Vec::new(), Vec::new());
    for _ in 0..CUTS {
        let (image, copy) = timed(|| wasm.image().unwrap());
        copies.push(copy);
        drops.push(timed(|| drop(image)).1);
    }
    println!("[p50, max] plain copy {:.1?} ms, freeing it {:.1?} ms", spread(copies), spread(drops));
    let program = wasm.program().clone();
    let (image, dissolve) = timed(|| wasm.into_image().unwrap());
    let hashes = timed(|| image.page_hashes()).1;
    let restore = timed(|| Wasm::restore(&program, image, Box::new(SystemBindings::default())).unwrap()).1;
    println!("into an image {dissolve:.0?}, page hashes {hashes:.0?}, restore {restore:.0?}");
}

/// Code that calls and stores far more than the reference app does.
fn sqlite() {
    let Ok(bundle) =
        Bundle::read_project(concat!(env!("CARGO_MANIFEST_DIR"), "/../../apps/logbook").as_ref())
    else {
        return println!("SQLite is left out: run `cargo xtask apps logbook` first");
    };
    for engine in Engine::ALL {
        let (program, compile) = timed(|| Program::load(&bundle, engine).unwrap());
        let [plain, cutting] = [false, true].map(|cutting| {
            let mut wasm = Wasm::new(&program, Box::new(SystemBindings::default())).unwrap();
            wasm.record(&Event::Start { args: Bytes::new() }, &mut Vec::new(), &mut Vec::new()).unwrap();
            let _cut = cutting.then(|| wasm.begin_cut());
            let inputs =
                vec![Event::Input { client: ClientId(0), payload: "add T7 changed the gearbox oil".into() }];
            Session { wasm, inputs, turns: 0, tape: Vec::new(), emitted: Vec::new() }.turn_time()
        });
        println!(
            "{engine:9} SQLite insert {plain:7.2} µs, during a cut {cutting:7.2} µs; compiled in {compile:.1?}"
        );
    }
}

fn main() {
    let wanted = std::env::args().skip(1).find(|argument| !argument.starts_with('-'));
    for (name, part) in [("turns", turns as fn()), ("cuts", cuts), ("images", images), ("sqlite", sqlite)] {
        if wanted.as_deref().is_none_or(|wanted| wanted == name) {
            part();
        }
    }
}
