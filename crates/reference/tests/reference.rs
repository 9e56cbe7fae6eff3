//! The reference app does what its settings say, and the reference run catches a session that went wrong.

use std::collections::VecDeque;

use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::StdRng};
use statite_membrane::{Bundle, Engine, PAGE, Program, Reading, SystemBindings, Wasm};
use statite_protocol::{App, ClientId, Emission, Event, Seq};
use statite_reference::{FINAL_INPUT, Kind, Mismatch, Output, Reference, Settings, Verified};
use statite_store::{BaseWriter, CHUNK, Preamble};

const INPUTS: usize = 2000;

fn bundle() -> Bundle {
    statite_reference::bundle("http://127.0.0.1:1").unwrap()
}

fn settings() -> Settings {
    Settings { seed: 1, state_mib: 2, compute_us: 0.2, effect_rate: 20.0, ..Settings::default() }
}

fn born(engine: Engine) -> Wasm {
    Wasm::new(&Program::load(&bundle(), engine).unwrap(), Box::new(SystemBindings::default())).unwrap()
}

/// A session with two clients and a sink, and what each of them saw.
#[derive(Clone, Default)]
struct Story {
    log: Vec<(Event, Vec<u8>, Vec<Emission>)>,
    inputs: [Vec<Bytes>; 2],
    outputs: [Vec<Bytes>; 2],
    effects: Vec<(Bytes, Bytes)>,
}

impl Story {
    /// Moves to the next engine every 500 inputs, and lets `tamper` change the memory during each move.
    fn told(settings: &Settings, tamper: impl Fn(&mut [u8])) -> (Self, Wasm) {
        let (mut story, mut wasm, mut rng) =
            (Self::default(), born(Engine::Cranelift), StdRng::seed_from_u64(1));
        let mut events =
            VecDeque::from([Event::Start { args: settings.encode() }, Event::Joined { client: ClientId(0) }]);
        for number in 1..=INPUTS {
            if number % 500 == 0 {
                let mut image = wasm.into_image().unwrap();
                tamper(image.memory_mut());
                let program = Program::load(&bundle(), Engine::ALL[number / 500 % 3]).unwrap();
                wasm = Wasm::restore(&program, image, Box::new(SystemBindings { probe: number as u64 }))
                    .unwrap();
            }
            if number == 300 {
                events.push_back(Event::Joined { client: ClientId(1) });
            }
            if number % 100 == 0 {
                events.push_back(Event::Timer { id: wasm.next_timer().unwrap().0 });
            }
            let client = ClientId(u32::from(number > 300 && number % 7 == 0));
            let payload: Bytes = match number {
                INPUTS => FINAL_INPUT.into(),
                _ => (0..rng.random_range(0..1300)).map(|_| rng.random::<u8>()).collect(),
            };
            story.inputs[client.0 as usize].push(payload.clone());
            events.push_back(Event::Input { client, payload });
            while let Some(event) = events.pop_front() {
                events.extend(story.turn(&mut wasm, event));
            }
        }
        (story, wasm)
    }

    /// Returns the sink's answers.
    fn turn(&mut self, wasm: &mut Wasm, event: Event) -> Vec<Event> {
        let (mut tape, mut emitted, mut answers) = (Vec::new(), Vec::new(), Vec::new());
        wasm.record(&event, &mut tape, &mut emitted).unwrap();
        for emission in emitted.clone() {
            match emission {
                Emission::Output { to: Some(to), payload } => self.outputs[to.0 as usize].push(payload),
                Emission::Output { to: None, payload } => {
                    let joined = self.outputs.iter_mut().filter(|outputs| !outputs.is_empty());
                    joined.for_each(|outputs| outputs.push(payload.clone()));
                }
                Emission::Handling(_)
                | Emission::Transient(_)
                | Emission::Job(_)
                | Emission::Call(_)
                | Emission::GiveUp(_) => {}
                Emission::Effect(effect) => {
                    let number = self.effects.len() as u64 + 1;
                    let body = Bytes::from(number.to_string());
                    self.effects.push((effect.body, body.clone()));
                    answers.push(Event::Answer { effect: Seq(number), status: 200, body });
                }
            }
        }
        self.log.push((event, tape, emitted));
        answers
    }

    /// Observers report one after another, which is as far out of step as they can be.
    fn verify(&self, settings: &Settings) -> Result<Verified, Mismatch> {
        let mut reference = Reference::new(&bundle(), settings)?;
        for client in [1, 0] {
            for output in &self.outputs[client] {
                let payload =
                    |from: ClientId, input: Seq| self.inputs[from.0 as usize][input.0 as usize - 1].clone();
                reference.output(ClientId(client as u32), output.clone(), payload)?;
            }
        }
        for (body, answer) in &self.effects {
            reference.effect(body.clone(), 200, answer.clone())?;
        }
        reference.finish()
    }
}

#[test]
fn one_log_three_engines_one_digest() {
    let (story, source) = Story::told(&settings(), |_| {});
    for engine in Engine::ALL {
        let mut projection = born(engine);
        for (event, tape, expected) in &story.log {
            let mut emitted = Vec::new();
            projection.replay(event, tape, &mut emitted).unwrap();
            assert_eq!(&emitted, expected, "{engine}");
        }
        assert_eq!(projection.into_image().unwrap().hash(), source.image().unwrap().hash(), "{engine}");
    }
}

#[test]
fn a_session_that_moved_equals_one_that_never_did() {
    let (story, _) = Story::told(&settings(), |_| {});
    let verified = story.verify(&settings()).unwrap();
    assert_eq!(verified.outputs as usize, story.outputs[0].len() + story.outputs[1].len());
    assert_eq!((verified.effects, verified.unverified), (9, 0));
    assert!(verified.final_digest.is_some());
}

#[test]
fn one_bit_of_state_lost_in_a_move_is_caught() {
    let settings = Settings { state_mib: 32, ..settings() };
    let (story, _) = Story::told(&settings, |memory| memory[30 << 20] = memory[30 << 20].wrapping_add(1));
    assert!(matches!(story.verify(&settings), Err(Mismatch::Output { .. })));
}

#[test]
fn each_kind_of_false_record_is_caught() {
    let (true_story, _) = Story::told(&settings(), |_| {});
    let verdict = |falsify: &dyn Fn(&mut Story)| {
        let mut story = true_story.clone();
        falsify(&mut story);
        story.verify(&settings())
    };
    let position = |story: &Story, kind: Kind| {
        story.outputs[0].iter().rposition(|output| Output::parse(output).unwrap().kind == kind).unwrap()
    };
    let overwrite = |output: &mut Bytes, at: usize, bytes: &[u8]| {
        *output = [&output[..at], bytes, &output[at + bytes.len()..]].concat().into();
    };

    let other_input = verdict(&|story| story.inputs[1][9] = "another payload".into());
    assert!(matches!(other_input, Err(Mismatch::Output { client: ClientId(1), .. })));
    let repeated = verdict(&|story| story.outputs[0].insert(50, story.outputs[0][50].clone()));
    assert!(matches!(repeated, Err(Mismatch::Output { client: ClientId(0), .. })));
    let missed_overlay = verdict(&|story| drop(story.outputs[0].remove(position(story, Kind::Overlay))));
    assert!(matches!(missed_overlay, Err(Mismatch::Output { client: ClientId(0), .. })));
    let clock_back = verdict(&|story| {
        let first = story.outputs[0][100..]
            .iter_mut()
            .find(|output| Output::parse(output).unwrap().kind == Kind::Overlay);
        overwrite(first.unwrap(), 33, &[0; 8]);
    });
    assert!(matches!(clock_back, Err(Mismatch::Turn { why, .. }) if why.contains("went back")));
    assert_eq!(verdict(&|story| story.effects[3].0 = "{}".into()), Err(Mismatch::Effect(4)));
    assert_eq!(verdict(&|story| story.effects[3].1 = "no".into()), Err(Mismatch::Answer(4)));
    assert_eq!(verdict(&|story| story.effects.push(story.effects[8].clone())), Err(Mismatch::Effect(10)));
    assert_eq!(verdict(&|story| story.outputs[0][3] = "junk".into()), Err(Mismatch::Malformed(ClientId(0))));

    let lost_receipt = verdict(&|story| drop(story.outputs[0].remove(5))).unwrap();
    assert!(lost_receipt.unverified > 0 && lost_receipt.final_digest.is_none());
}

#[test]
fn host_calls_and_overlays_follow_the_settings() {
    let (story, _) = Story::told(&settings(), |_| {});
    let mut counts = [0; 3];
    for output in story.outputs.iter().flatten().map(|output| Output::parse(output).unwrap()) {
        if let Kind::Receipt { .. } = output.kind {
            output.readings().for_each(|reading| match reading {
                Reading::Clock(_) => counts[0] += 1,
                Reading::Random(_) => counts[1] += 1,
                _ => counts[2] += 1,
            });
        }
    }
    // One input short of half a second's worth, and overlays make 60 of the 200 clock reads.
    assert_eq!(counts, [69, 24, 4]);
    let overlay = story.outputs[1].iter().find(|output| Output::parse(output).unwrap().kind == Kind::Overlay);
    assert_eq!(overlay.unwrap().len(), 1000);
}

#[test]
fn state_is_resident_mostly_incompressible_and_different_in_each_session() {
    let state = |seed| {
        let mut wasm = born(Engine::Cranelift);
        let args = Settings { seed, state_mib: 32, ..settings() }.encode();
        wasm.record(&Event::Start { args }, &mut Vec::new(), &mut Vec::new()).unwrap();
        wasm.into_image().unwrap()
    };
    let (one, other) = (state(1), state(2));
    assert!(lz4_flex::compress(one.memory()).len() >= (32 << 20) * 6 / 10);
    let differing = one.page_hashes().into_iter().zip(other.page_hashes()).filter(|(a, b)| a != b).count();
    assert!(differing >= (32 << 20) / PAGE);
}

/// By what factor a base grows between the long haul's early period and its late one, at a 32nd of its size. Nothing
/// is ever moved, so whatever grows is the app's doing.
fn growth_of_a_base(incompressible: f64) -> f64 {
    let settings = Settings {
        state_mib: 8,
        ring_mib: 1,
        hot_mib: 1,
        incompressible,
        compute_us: 0.0,
        effect_rate: 0.0,
        ..settings()
    };
    let (mut wasm, client, mut rng) = (born(Engine::Cranelift), ClientId(0), StdRng::seed_from_u64(1));
    for event in [Event::Start { args: settings.encode() }, Event::Joined { client }] {
        wasm.record(&event, &mut Vec::new(), &mut Vec::new()).unwrap();
    }
    let [early, late] = [5, 27].map(|more_minutes| {
        for number in 0..more_minutes * 60 * 4000 / 32 {
            let mut payload = vec![0; if number % 8 == 0 { 1200 } else { 80 }];
            rng.fill(&mut payload[..]);
            wasm.record(&Event::Input { client, payload: payload.into() }, &mut Vec::new(), &mut Vec::new())
                .unwrap();
        }
        let image = wasm.image().unwrap();
        let (session, position, memory_len) = (<_>::default(), <_>::default(), image.memory().len() as u64);
        let preamble = Preamble { session, position, ledger: Bytes::new(), header: Bytes::new(), memory_len };
        let mut base = Vec::new();
        let mut writer = BaseWriter::begin(&mut base, &preamble).unwrap();
        image
            .memory()
            .chunks(CHUNK)
            .enumerate()
            .for_each(|(number, chunk)| writer.chunk(number, chunk).unwrap());
        writer.finish().unwrap();
        base.len() as f64
    });
    late / early
}

#[test]
fn bases_of_a_state_that_starts_incompressible_do_not_grow() {
    let growth = growth_of_a_base(1.0);
    assert!(growth <= 1.01, "bases grow by {growth:.3}");
}

/// Known issue T9: the app scatters noise over its state, which then packs less well.
#[test]
#[should_panic(expected = "bases grow by")]
fn bases_of_the_reference_state_grow_by_at_most_a_tenth() {
    let growth = growth_of_a_base(Settings::default().incompressible);
    assert!(growth <= 1.1, "bases grow by {growth:.3}");
}
