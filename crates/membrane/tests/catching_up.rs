//! However a donor's memory changes during and between its cuts, a learner ends up with what plain replay gives.

mod common;

use std::sync::Arc;

use common::*;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use statite_membrane::{Bindings, Bundle, Cut, Engine, Finish, Image, LogLevel, Program, Wasm};
use statite_protocol::{App, BundleHash, Event};

/// An input with this bit fails, after it has written and grown.
const FAILS: u64 = 1 << 40;

/// A version fills the memory that it starts with. An input adds up to three pages, and writes eight scattered words.
fn version(pages: u32) -> Bundle {
    let fields = format!(
        r#"(memory (export "memory") {pages}) (func (export "statite_export"))
        (func (export "statite_start") (export "statite_import") (param i32)
            (memory.fill (i32.const 0) (i32.const {pages}) (i32.shl (memory.size) (i32.const 16))))"#
    );
    let on_input = format!(
        "(local $x i32) (local $writes i32) (local.set $x (i32.wrap_i64 (call $argument)))
        (drop (memory.grow (i32.and (local.get $x) (i32.const 3))))
        (loop
            (local.set $x (i32.add (i32.mul (local.get $x) (i32.const 1664525)) (i32.const 1013904223)))
            (i64.store
                (i32.rem_u (local.get $x) (i32.sub (i32.shl (memory.size) (i32.const 16)) (i32.const 7)))
                (i64.extend_i32_s (local.get $x)))
            (br_if 0 (i32.lt_u (local.tee $writes (i32.add (local.get $writes) (i32.const 1))) (i32.const 8))))
        (if (i64.ge_u (call $argument) (i64.const {FAILS})) (then unreachable))"
    );
    app("memory_mib = 32", &fields, &on_input)
}

#[derive(Clone)]
struct Versions([Bundle; 3]);

impl Bindings for Versions {
    fn probe(&mut self) -> u64 {
        0
    }

    fn log(&mut self, _: LogLevel, _: &str) {}

    fn bundle(&mut self, hash: BundleHash) -> Result<Bundle, String> {
        self.0.iter().find(|bundle| bundle.hash() == hash).cloned().ok_or("it is not here".into())
    }
}

#[derive(Clone, Debug)]
enum Step {
    Turn(u32),
    FailedTurn(u32),
    Upgrade(usize),
    SaveBase,
    /// The donor goes back to its base, and replays one turn at each later `Turn`.
    Rebuild,
    /// One round of copying for the learner's next lines.
    Copy,
    Finish,
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        8 => any::<u32>().prop_map(Step::Turn),
        1 => any::<u32>().prop_map(Step::FailedTurn),
        2 => (0..3usize).prop_map(Step::Upgrade),
        1 => Just(Step::SaveBase),
        1 => Just(Step::Rebuild),
        5 => Just(Step::Copy),
        5 => Just(Step::Finish),
    ]
}

struct Session {
    versions: Versions,
    log: Vec<(Event, Vec<u8>)>,
    /// A copy that only replays, and its state's hash at the start and after each turn.
    reference: Wasm,
    hashes: Vec<[u8; 32]>,
    donor: Wasm,
    /// How many turns of the log the donor has run.
    position: usize,
    base: (Arc<Program>, Image, usize),
    learner: Learner,
    cut: Option<Cut>,
}

impl Session {
    fn new(versions: &Versions) -> Self {
        let program = Program::load(&versions.0[0], Engine::default()).unwrap();
        let [donor, reference] = [(); 2].map(|()| {
            let mut wasm = Wasm::new(&program, Box::new(versions.clone())).unwrap();
            record(&mut wasm, &start()).unwrap();
            wasm
        });
        Self {
            versions: versions.clone(),
            log: Vec::new(),
            hashes: vec![state_hash(&reference)],
            reference,
            position: 0,
            base: (program, donor.image().unwrap(), 0),
            learner: Learner::of(&donor),
            donor,
            cut: None,
        }
    }

    fn take(&mut self, step: Step) {
        match step {
            Step::Turn(argument) => self.advance(input(argument.into())),
            Step::Upgrade(to) => self.advance(Event::Upgrade { bundle: self.versions.0[to].hash() }),
            Step::FailedTurn(argument) => {
                assert!(self.donor.checkpoint());
                record(&mut self.donor, &input(FAILS | u64::from(argument))).unwrap_err();
                assert!(self.donor.roll_back());
            }
            Step::SaveBase => {
                let cut = self.donor.begin_cut();
                self.base = (self.donor.program().clone(), complete(&mut self.donor, cut).0, self.position);
            }
            Step::Rebuild => {
                let (program, image, position) = &self.base;
                self.donor = Wasm::restore(program, shipped(image), Box::new(self.versions.clone())).unwrap();
                self.position = *position;
            }
            Step::Copy => self.cut.get_or_insert_with(|| self.learner.ask(&mut self.donor)).copy().unwrap(),
            Step::Finish => self.finish(),
        }
    }

    /// A donor that is behind replays its next turn instead.
    fn advance(&mut self, event: Event) {
        if let Some((logged, tape)) = self.log.get(self.position) {
            replay(&mut self.donor, logged, tape).unwrap();
        } else {
            let tape = record(&mut self.donor, &event).unwrap().tape;
            replay(&mut self.reference, &event, &tape).unwrap();
            self.hashes.push(state_hash(&self.reference));
            self.log.push((event, tape));
        }
        self.position += 1;
    }

    fn finish(&mut self) {
        match self.cut.take().map(|cut| self.donor.finish_cut(cut)) {
            Some(Finish::Done(image, lines)) => {
                self.learner.take((image, lines), &self.donor);
                assert_eq!(self.learner.image.hash(), self.hashes[self.position]);
            }
            Some(Finish::Again(cut)) => self.cut = Some(cut),
            // The kept cut has gone with the instance, so the learner starts again from a base.
            Some(Finish::Foreign) => self.learner = Learner::of(&self.donor),
            Some(Finish::Failed) => panic!("every failed turn was undone"),
            None => {}
        }
    }
}

#[test]
fn lines_give_what_replay_gives_across_upgrades_failed_turns_and_rebuilt_donors() {
    let versions = Versions([12, 4, 1].map(version));
    let _compiled = versions.0.each_ref().map(|bundle| Program::load(bundle, Engine::default()).unwrap());
    let config = ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..<_>::default() };
    proptest!(config, |(steps in prop::collection::vec(step(), 0..100))| {
        let mut session = Session::new(&versions);
        steps.into_iter().chain([Step::Copy, Step::Finish]).for_each(|step| session.take(step));
    });
}

#[test]
fn a_cut_ends_although_the_memory_grows_during_every_round() {
    let mut app = born(&version(1), Engine::default());
    record(&mut app, &start()).unwrap();
    let mut cut = app.begin_cut();
    for round in 0..40_u64 {
        cut.copy().unwrap();
        let payload = (4 * round + 1).to_le_bytes().to_vec().into();
        record(&mut app, &Event::Input { client: statite_protocol::ClientId(1), payload }).unwrap();
        match app.finish_cut(cut) {
            Finish::Done(image, _) => return assert_eq!(image.hash(), state_hash(&app)),
            Finish::Again(again) => cut = again,
            Finish::Foreign | Finish::Failed => panic!("the cut was begun here, and no turn failed"),
        }
    }
    panic!("the cut has not ended");
}
